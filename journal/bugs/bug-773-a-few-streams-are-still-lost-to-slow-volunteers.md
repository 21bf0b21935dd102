# Bug 773: a few streams are still lost to slow volunteers

**How it showed.** An independent tester ran the scenario of [bug 650](bug-650-streams-stay-on-slow-volunteers.md) with the seeds 101 to 200, and with other delays. One volunteer in three is slow at every stage.
A run has 1,943 requests, so the promise of 0.1% allows it to lose one.

| A slow step, ms | 150 | 250 | 400 | 800 |
| --- | --- | --- | --- | --- |
| Runs of 100 that lost two requests | 2 | 1 | 1 | 0 |

No run lost more, and none broke another promise.

**Cause.** The four lost streams of the seeds 114 and 132, at 150 ms, were traced. None had failed. Each was of the greatest length, 60 tokens, began in the last three seconds of the traffic, and was still getting tokens when the run ended, 35 s after the last request.
Each had spent 8 to 16 s on its first one or two routes, and then moved to one that still had one or two slow volunteers. There it got a token every 0.40 to 0.66 s, and stayed. They had 47 to 58 tokens, and at that pace lacked 1 to 9 s.

**Closed.** So these streams were lost by the simulator, which stopped 35 s after the last request, and not by the pool. It has since been made to run until every request has ended, and to fail
one that gets no token for 30 s. No change to routing was needed. Those few streams are still slow.

**Test.** `tests/test_slow_stages.py` passes unchanged, on all of its 100 seeds.
