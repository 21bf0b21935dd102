# Bug 563: a gateway's machine that goes back whole, in an outage, takes revoked tokens

**How it showed.** In `record.py --seed 605 --duration 200 --rate 5 --rarer 20 --pace 2 --faults machines,nodes,disks --more errands,guesses`, at 9d2a8b1. A gateway's disk and pin went back together while it reached neither a majority nor its peer.
It took a token whose revocation it had confirmed 6 s before, until it reached one of them. Its roster is as old, so in seed 606 it also gave work to a volunteer that was flagged since. Such answers are `unverified`, and turn `tainted`.

**Cause.** Only the pin shows that a disk has gone back ([bug 6](bug-06-serving-on-an-old-roster.md)).

**First fix.** Flags and revocations are signed, so any node can keep them. A gateway gives all that it knows of to each auditor and each verifier, which sync them without a majority. It offers them a revocation before it confirms that.
A start asks them all, as it asks its peers, before it rests on its disk. It goes on asking those that were silent, and checks every signature. So one trusted node that knows better is enough.

**Its test.** `test_a_machine_that_goes_back_in_an_outage_…`, two tests in `tests/test_gateway_disks.py`, with one auditor or one verifier left. `it_keeps_every_bar_…` in `crates/node/src/keeper.rs`.

**Its cost.** A start in an outage, and a revocation, wait up to 1.5 s for a node that is silent.

**What that left open.** Take a gateway that reaches nobody who knows. One that was only restarted has to serve, by promise 4. One whose machine went back to that same moment has the same bits and hears the same, so it does the same.
No rule keeps both. The first test's last case showed it.

**No fix was left under that promise.** Each of these was weighed against that argument.

- *More in the pin,* as since [bug 722](bug-722-a-revocation-is-confirmed-before-it-is-pinned.md), goes back with the machine.
- *The clock* shows only how long the gateway was away, which is the same for one that was switched off. To refuse after a long absence breaks promise 4, and a recent snapshot still passes.
- *Volunteers as keepers* would add witnesses. But they are not trusted to speak, and those that stay silent, or were away, leave the same case.
- *Tokens that expire soon* cannot be renewed in an outage, which again breaks promise 4.
- *A counter in hardware* is not on every machine, and a virtual one goes back with its snapshot.

**Checked independently.** The test of the flagged volunteer fails on the programs of 9d2a8b1, where it reads `serving`. By reading, no replay after a restore bars anybody else, since serials are random, and a keeper's hung disk costs only that wait.
A stolen auditor could hold up a start: [bug 690](bug-690-forged-bars-held-up-a-start.md). A stolen verifier signs flags, as before, and can now hand them to a gateway with no verdict in the ledger; other nodes then keep them too.
That [breaks no promise](bug-690-forged-bars-held-up-a-start.md).

## Closed by a rule

The wrong guess was to take promise 4 as fixed. It now lets a starting gateway refuse, and then the two machines may well do the same: both refuse, until a majority or a serving peer is heard.

- **What went.** The saved roster, the pin's copy of flags and revocations, the comparison of disk and pin, the ranks of what a roster rests on, and the start's wait for keepers. A restore no longer needs anybody to delete a roster.
- **What stayed.** Keepers' bars, since they carry flags over a restore, and bring the ledger a revocation that was made in an outage.
- **`revoke` polls twice.** After one poll, a gateway that has answered can restart and catch up from a peer that is told a moment later. Each gateway now replies with the id of its process. If the same ids come before and after the ledger's commit, there was
  a moment at which the ledger and every running gateway had it, and each later start copies from one of those. So no confirmation waits on a disk any more, and a poll before the commit serves as the first.
- **A gateway that refuses connections is not counted as safe.** With three gateways, one that is down at both polls can have lived in between, and passed an old state on.
- **The exit code stays 0** once the ledger has saved it, as scripts expect. Only the line `No gateway will take it again` confirms.

**Cost.** If every gateway restarts during an outage of the verifiers, nothing is served until a majority is back. A pool with one gateway has that at any restart in an outage.

**Tests.** `tests/test_starts.py`, with the same, an old and an empty disk and a whole machine, beside a serving peer, a starting peer, a minority and nobody. `it_confirms_only_once_…` in `crates/hearthmesh/src/commands/revoke.rs`.
