# Bug 2441: after a restore, a volunteer flagged on drift could not be invited back

**Found by** an independent test of the operator's tools.

**How it showed.** The verdict was younger than the backup. The flag came back, and the pool refused the invitation of `invite --back`.

**Cause.** A flag did not say on what grounds it was made.

**Fix.** A flag on drift is signed under a context of its own, so it keeps its shape. A restored ledger allows that name its one successor.

**What is left.** Flags that format 2 made do not say.

**Test.** `a_flag_that_comes_back_after_a_restore_keeps_its_grounds` in `crates/judge/tests/judge/readmission.rs`.

**Cost.** A second check of the signature for such a flag.
