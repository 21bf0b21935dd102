# Bug 63: the demo's kill missed the answer

**How it showed.** `test_an_answer_outlives_a_volunteer_that_is_killed_under_it` failed now and then, once in CI.

**Causes.** There were three.

1. The page asked for the kill only after a look-up and ten tokens. A browser that lagged by two seconds killed nobody in mid-answer.
2. CI's page said something else: "the pool kept choosing other routes". The demo asks the same question until a route has the chosen volunteer. But since [later turns](../turns.md) reuse caches, the same question
   keeps its route. In one trial, 24 tries changed route once.
3. The page took the number of stages from the gateway's status, which it forgets when a reply takes over 3 s. The test with late replies found that one.

**Fix.** The demo's own process picks the route, and kills as the tenth chunk passes (`crates/lab/src/demo/plug.rs`). Each try has its own `prompt_cache_key`, which the gateway had accepted and ignored: only requests with the same key share a cache. The page counts stages in the route itself.

**Tests.** That test, now also with every reply 5 s late, and `test_only_requests_with_the_same_cache_key_share_a_cache_and_so_a_route`.

**Checked independently.** By reading: the changed test keeps its limits and every assertion, and adds a case.

`.ci/run` then passed three times in a row at 32fa79f, the last time beside eight builds, at a load of 42 to 57 on 32 cores.
