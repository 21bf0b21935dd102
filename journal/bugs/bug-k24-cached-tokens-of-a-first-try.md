# Bug K24: an answer that was made again told of its first try's reuse

**Found by** CI.

**How it showed.** `test_a_taint_follows_the_caches_to_the_gateway_that_took_them_over` failed in 5 runs of 36, and was changed to pass over that case.

**Cause.** `cached_tokens` was always that of the first making.

**Fix.** It is the lesser of the first making's and the last one's.

**Test.** That test, which passes over the case no more. It meets the case only in some runs.

**Cost.** None.
