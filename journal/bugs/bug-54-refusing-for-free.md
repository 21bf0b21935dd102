# Bug 54: a first stage refused for free

**How it showed.** A first stage answered every job with `BadHop`, while the honest ones had said that they were behind. 498 of 682 requests failed.

**Cause.** `BadHop` was held against the stage before, which was nobody. And the refuser counted as ready, so the honest ones were held back in its favour, even for a retry.

**Fix.** Every reported failure is held against a pair that includes the reporter. A retry goes to a volunteer that is behind sooner than to one that has just failed that request.

**Tests.** `test_one_that_fails_every_attempt_starves_nobody_in_its_pipeline` in `tests/test_hostile_volunteers.py`, and
`a_retry_prefers_a_volunteer_that_is_behind_to_the_one_that_has_just_refused_it` in `crates/dispatch/tests/gateway/routing.rs`.

`test_a_first_stage_that_refuses_beside_slow_ones_fails_no_request`, in the first, repeats the case that showed it.

**Cost.** A retry may wait in a slow volunteer's queue.

**Checked independently.** Its case was run again and held. No new way to refuse was tried.
