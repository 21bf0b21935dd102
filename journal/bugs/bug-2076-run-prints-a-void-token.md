# Bug 2076: `run` printed a void token

**Found by** an independent test of the operator's tools.

**How it showed.** After `rotate issuer`, its link got 401.

**Cause.** It kept its first token for ever.

**Fix.** It tries the token once the pool is up, and makes another if that is refused.

**Tests.** `test_a_pool_that_run_serves_…` in `tests/test_following_a_model.py`.

**Cost.** None.
