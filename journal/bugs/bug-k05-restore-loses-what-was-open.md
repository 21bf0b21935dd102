# Bug K5: after a restore, a pair might never be published as stopped (open)

**Found by** the record of promises (seed 5008).

**How it showed.** A pair that had withheld a tensor served its term, with no verdict.

**Cause.** The backup had the recheck but not its outcome. Its run lived on and had done with it, so nobody took it over.

**Fix.** A restore frees every recheck for any gateway. The fix is from e2203554, without its change of format. That stopped honest pairs (bug 2244), so such a recheck can now only undo a term. A pair that hid its tensor still serves its term unpublished.

**Tests.** `a_restore_frees_the_rechecks_of_a_run_that_lives_on_…` in `crates/trust/tests/outbox/lost_rechecks.rs`. It was not shown on real processes.

**Cost.** A recheck may be made twice.

**What is left.** A recheck that began after the backup is lost with its term. `checked` and `expired` answers can turn `unverified`: to a restored ledger, one that was never tainted looks like one whose taint has lost every copy.
