# Bug 2823: a checkpoint that is dated ahead stops a restored ledger (open)

**Found by** an independent test of bug 2820's fix, which extends it from gateways to auditors.

**How it showed.** A verdict was saved while the verifiers' date was 10 minutes ahead. The date was put right, and an older backup was restored before those minutes had passed. The verifiers stopped on a witness's word (2 of 2 runs). Nothing is lost or wrong.

**Cause.** A checkpoint stops nobody if it is older than the restore, and it keeps its first date for as long as the chain does not grow.

**The attempt.** A verifier signed anew any checkpoint whose date was still to come. That passed the test. But one verifier whose date is behind would then back-date every witness's checkpoint, and if that is to before the last restore, they would no longer stop a ledger that has lost a verdict. That trades safety for service, so it was left out. Refusing to date one before the ledger's last restore should mend that, and was not tried.

**Test.** `test_a_checkpoint_that_was_dated_ahead_stops_no_restored_ledger` in `tests/test_witness.py` is expected to fail.
