# Bug 2061: `change-model` ended a pool that `run` served

**Found by** an independent test of the operator's tools.

**How it showed.** The volunteers were turned away, and `run` stopped every node.

**Cause.** Only a volunteer with `--join` took the refusal for a passing one.

**Fix.** Every volunteer starts afresh at it. One with no `--join` waits for the folder.

**Tests.** `test_a_pool_that_run_serves_…` in `tests/test_following_a_model.py`.

**Cost.** None.
