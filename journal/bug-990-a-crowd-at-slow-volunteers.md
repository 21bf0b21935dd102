# Bug 990: a crowd at slow volunteers was refused whole

**How it showed.** An independent tester counted the answers in the test of [bug 461](bug-461-no-limit-on-the-paces-wait.md): all 16 prompts got a 503 after 28 s, though the volunteers had time for about five.

**Cause.** That bug's fix. The pace knows only the reference's speed, and let all leave. Their steps took turns at the slow stage, so all were half done when their time was up.

**Fix.** After a quarter of its time, such a prompt gives way if it will be late as it goes, and the rate at which the crowd's rows come back is too low for it and the older ones together.
The oldest never does. Only rows and times count, so a canary fares like any other session. The 28 s hold as before.

| share of canaries | users × rows | s a step | served before | served now |
|---|---|---|---|---|
| 1 | 16 × 1,000 | 0.5 | 0 | 2 |
| 1 | 12 × 500 | 0.7 | 1 | 4 |
| 1 | 16 × 500, asking again for 75 s | 0.7 | 3 | 14 |
| 0.02 | 120 × 500 | 0.06 | 48 | 51 |

Each figure is one run, on the tiny model with a slow last stage.

**Cost.** A prompt may be refused for slowness that would have passed, or that is on other routes. The first quarter is still spent on everybody, so about half as many are served as the volunteers have time for.

**Tests.** `test_in_an_overload_the_thirty_seconds_hold_…` in `tests/test_canaries.py` now also asks for a 200. It failed three times of three without the fix, and passed ten times of ten with it, all at once on four busy cores.
The tests in `gateway/core/crowd.rs` count how many are served, in virtual time.
