# Bug 773: a few streams are still lost to slow volunteers

**How it showed.** An independent tester ran the scenario of [bug 650](bug-650-streams-stay-on-slow-volunteers.md) with the seeds 101 to 200, and with other delays. One volunteer in three is slow at every stage.
A run has 1,943 requests, so the promise of 0.1% allows it to lose one.

| A slow step, ms | 150 | 250 | 400 | 800 |
| --- | --- | --- | --- | --- |
| Runs of 100 that lost two requests | 2 | 1 | 1 | 0 |

No run lost more, and none broke another promise.

**Open.** The lost streams were not traced, and nothing was tried beyond the fix of bug 650.

**Test.** `tests/test_slow_stages.py` is expected to fail.
