# Bug 1050: a gateway that started in an outage kept no binding of those whom it caught

**How it showed.** Found by an independent tester. A gateway missed a cheater's joining, started in an outage, and caught it. It started first after the restore, and its hits were dropped.

**Cause.** It knew the cheater from a peer's roster, and kept bindings only from the ledger's.

**Fix.** It keeps a new one from any roster, if the verifiers signed it. The first forgery ends that, so a thief's roster costs one check.

**Test.** `test_hits_count_that_wait_at_a_gateway_which_started_in_the_outage` in `tests/test_restore.py`.

**Cost.** Such a start checks a signature for each volunteer that it had not heard of.

**Checked independently.** The first case and six variants pass. Hits are still lost if the gateway holds the cheater's older binding, which is [bug 1070](bug-1070-a-second-restore-drops-hits.md).

That order of faults is now left to [the simulation](../one-simulation.md), which catches the planted bug `no-bindings-from-a-peers-roster`.
