# Bug K5: after a restore, a pair might never be published as stopped (open)

**Found by** the record of promises (seed 5008).

**How it showed.** A pair that had withheld a tensor served its term, with no verdict.

**Cause.** The backup had the recheck but not its outcome. Its run lived on and had done with it, so nobody took it over.

**Fix.** A restore frees every recheck for any gateway. The fix is from e2203554, without its change of format. That stopped honest pairs (bug 2244), so such a recheck can now only undo a term. A pair that hid its tensor still serves its term unpublished.

**Tests.** `a_restore_frees_the_rechecks_of_a_run_that_lives_on_…` in `crates/trust/tests/outbox/lost_rechecks.rs`. It was not shown on real processes.

**Cost.** A recheck may be made twice.

**What is left.** A recheck that began after the backup is lost with its term. `checked` and `expired` answers can turn `unverified`: to a restored ledger, one that was never tainted looks like one whose taint has lost every copy.

**No fix exists for either.** Both rest on what happened after the backup, and a disk that has gone back looks like one that has not. So no survivor can prove that nothing more happened.

- Trusted nodes could keep `checked` and give it back. But in one history a later verdict tainted the answer and was lost with its copies, and the answer would go from `tainted` to `checked`. `a_restore_vouches_for_no_answer_…` in `crates/trust/tests/labels/alike.rs` plays both.
- The restored ledger's time could jump ahead, so that `expired` returns at once. By the date it would also expire young answers after any long outage, and drop them from lists. It would also say "never tainted" sooner.
- Nodes could keep a recheck's outcome. Where that record is lost, a pair that showed its hop and has since dropped it looks like one that hid it. The test above holds that neither is stopped.

An independent reading argued that a backup's own `checked` could stay, since such an answer is right in both histories. It was left as it is. The runbook promises `unverified`, a user who was told `tainted` would then be told `checked`, and a checked answer can still be tainted through the caches that it stands on.
