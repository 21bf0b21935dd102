# Bug 971: no retry goes through a leaver

**How it showed.** An independent tester broke streams that a leaver was finishing, in two ways. Each breaks H7, and neither breaks a stream without Ctrl-C.

- The leaver was slow for 16 s, and the other volunteer of its stage was full. The stream ended with "the pool is overloaded".
- The leaver was the last of its stage, and a neighbour that had a spare was killed. The stream ended with "some stage has no volunteer".

**Cause.** Routing never takes a leaver, even for a session that it was finishing. Once that attempt is closed, the leaver has no work, and is let go. Bugs [844](bug-844-a-leaver-on-a-busy-stage.md) and [845](bug-845-the-last-of-a-stage-left.md) left two ways to close it: for its lag, and because it has failed.

**Fix, of the first.** A route with a leaver is given up for its lag only once the next attempt has a route. That is tried at each slow step, and may use the room for retries. A verdict, a revocation, a look-back or an order of `exact` ends the attempt as before, and a late step is still hedged.

**Cost.** While some stage has no room even for a retry, a slow route with a leaver keeps its session, whoever on it is slow.

**Fix, of the second.** A retry may go through a leaver that was on its latest route, if nobody else of that stage has room. The attempt that broke off does not end while
its request lacks a route, and a leaver waits for its attempts to end, so it is still there. No other request gets through it.

**An earlier attempt.** `keep_for_choices` was called for every answer, and not only for those of several choices, so that the last of a stage stays in service for all. The stream then outlived its neighbour in three runs of three, one of them with two gateways.
It was not kept. By reading, every new request is then refused at once while the leaver finishes, where it now waits 5 s for a newcomer. It does nothing for a leaver whose stage has others that are full. And it changes how every last volunteer leaves, with no time left to run the other fault tests.

**Tests.** `a_slow_leaver_loses_a_stream_only_once_another_has_room` in the dispatcher. `test_a_leavers_answer_outlives_a_neighbour_that_has_a_spare` in `tests/test_leaving.py` passes unchanged, and `a_retry_goes_through_its_own_leaver_…` has it in virtual time.

**Checked independently.** On a full stage a stream outlived a leaver that was slow for 16 s, a slowed first stage, and a leaver that then froze. The texts matched, and nobody was blamed.
