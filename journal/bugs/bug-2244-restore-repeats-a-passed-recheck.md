# Bug 2244: a restore repeated a recheck that had passed, and stopped an honest pair

**Found by** an independent test of the fix of K7.

**How it showed.** A backup was taken while a pair was away. They were cleared, and later dropped the hop. After a restore they were `stopped`, and the answer was `tainted`.

**Cause.** A restored ledger cannot know what became of its rechecks. The taint was bug 2242.

**Fix.** Rechecks from before a restore stop nobody, and have no deadline. All earlier answers are `unverified` by then anyway.

**Tests.** `a_restore_frees_the_rechecks_of_a_run_that_lives_on_and_they_stop_nobody` in `crates/trust/tests/outbox/lost_rechecks.rs`.

**Cost.** A pair that did hide the tensor looks the same, and serves its term with no published stop.
