# 23. A hung disk stopped all verdicts

**Seen.** After a hung disk and a short outage, a gateway never reported again, and called 3,000 of 3,000 answers `audited`.

**Cause.** The loop that calls the ledger waited for the spool's disk. It also removed saved files on the thread that serves everybody.

**Fix.** Only the [writing loop](bug-18-hits-die-with-gateway.md) touches that disk, on a thread of its own. Findings reach the ledger whatever it does, so `audited` stays true.
A write that fails or takes 2 s sets the metric `disk_failing`, which has an alert.

**Test.** `test_a_gateway_whose_spool_hangs_says_so_and_goes_on_reporting`.

**Cost.** None. With a hung disk, no majority and a crash all at once, hits depend on [other nodes' copies](bug-304-hits-lived-on-one-disk.md).

**Checked independently.** By reading: nothing that calls the ledger waits for the disk. But `/readyz` did not show it: [bug 301](bug-301-failing-disk-was-not-shown.md).
