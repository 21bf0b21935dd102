# Bug 420: a slow volunteer can switch off probes by saying that it was a little behind

This is open.

**How it shows.** In `scenarios/slow/every-stage.toml`, simulated with the slow third owning to 10 ms or less of their 100, between 952 and 3,593 of 10,007 requests failed. That is [bug 61](bug-61-volunteers.md) again.

**Cause.** No step is probed if anybody on its route has said that it was behind. A word that names a small cost takes no work from its speaker, so it is free.

**Tried.** Let the word excuse a step only while no other attempt has been quick since it was sent (`may_probe`). That passed this test and the simulator's others.
It also probes honest volunteers that are behind, and has yet to be run on real processes.

**Test.** `known_issue_a_slow_third_that_understates_how_far_it_is_behind_fails_requests`, in `crates/lab/tests/simulate.rs`.
