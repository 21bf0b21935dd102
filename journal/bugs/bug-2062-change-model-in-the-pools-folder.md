# Bug 2062: `change-model` could not convert in the pool's own folder

**Found by** an independent test of the operator's tools.

**How it showed.** It exited with "cannot make an empty path absolute".

**Cause.** The folder of `pool.toml` was the empty path.

**Fix.** It is `.`.

**Tests.** `test_a_model_is_converted_from_the_pools_own_folder` in `tests/test_following_a_model.py`.

**Cost.** None.
