# Bug 563: a gateway's machine that goes back whole, in an outage, takes revoked tokens (open)

**How it showed.** In `record.py --seed 605 --duration 200 --rate 5 --rarer 20 --pace 2 --faults machines,nodes,disks --more errands,guesses`, at 9d2a8b1. A gateway's disk and pin went back together while it reached neither a majority nor its peer.
It took a token whose revocation it had confirmed 6 s before, until it reached one of them. Its roster is as old, so in seed 606 it also gave work to a volunteer that was flagged since. Such answers are `unverified`, and turn `tainted`.

**Cause.** Only the pin shows that a disk has gone back ([bug 6](bug-06-serving-on-an-old-roster.md)).

**Why it is open.** Take a gateway that reaches nobody. One that was only restarted has to serve, by promise 4. One whose machine went back to that same moment has the same bits and hears the same, so it does the same.
No rule keeps both. Refusing after every restart would close this, and would stop a pool whose gateways restart in an outage.

Where an auditor or a lone verifier can be reached, the gateway could ask those for their revocations before it serves. That would narrow it, and was not tried.

**Test.** `test_a_machine_that_goes_back_in_an_outage_takes_no_revoked_token` in `tests/test_gateway_disks.py` is expected to fail.
