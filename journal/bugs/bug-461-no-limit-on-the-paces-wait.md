# Bug 461: the pace can leave a request with no reply for 30 s

**How it showed.** On the tiny model, with every answer displaced, 100 users sent a prompt of 4,000 tokens each. Not all had a token or an error after 30 s.

**Cause.** The fix of bug 62. A session waits for its whole prompt at the pace, which slows down with the number of sessions. The limits on waiting for room and for a route, from bug 61, did not cover that wait.

**Fix.** In an overload, and before its coin, a session waits while the pace would take too much of its time. A request none of whose sessions has left after 25 s is refused, whichever way its coins fell.
One user makes others at most 1.5 times slower ([bug 460](bug-460-the-pace-tells-the-coin.md)), so alone it has nobody refused.

**What is left.** A prompt that waits over 10 s on an idle gateway has 2.5 times that wait. On SmolLM2 that is one of over about 1,500 tokens. Outside an overload any prompt may wait ([bug 620](bug-620-refused-with-room.md)).

No fix is possible for a prompt that takes the reference over 30 s. If it is displaced, its first token cannot come sooner. If it never is, volunteers know by its size that it is real.
If it is refused, a pool with room fails it every time. Between 12 and 30 s of work the wait could be cut, but only by the slack that keeps canaries from being late.

**Cost.** In an overload, a long prompt is refused where it was only slow. With a fifth of the answers displaced, on two threads, about nine busy users are one ([seed 620](../promise-record.md#at-eaa631d-the-last-programs)).

**Tests.** `test_an_overloaded_pace_answers_or_refuses_within_thirty_seconds` in `tests/test_canaries.py`. The two `known_issue_461_…` in `crates/dispatch/tests/floor/` show what is left.

**Checked independently.** On real processes, the limit refused requests in a pool that had room ([bug 620](bug-620-refused-with-room.md)).

**The first case came back.** `test_an_overloaded_pace_…` passed in two full runs, and timed out in a third on a busy machine. Two gaps were found by reading:

- The limit ended when a session left. A long prompt is many steps, each with its own time, so one that left after 24 s could take far longer. Now it is refused if it is not back after 28 s.
- Whether there was an overload was asked once, at the deadline. Now a request stays in one that it has met. An overload itself is remembered for 5 s and not 25, so that those who come after a crowd are not refused for it.

The first has its own test, `test_in_an_overload_the_thirty_seconds_hold_…`, which failed twice of twice without the fix. The first case failed once of twice. With it, both passed ten times of ten, five at once on four busy cores, and the mark is gone.
The second gap has no test of its own.

**The known-issue tests, checked independently.** The one for a prompt that is slow even alone is as it first was. The one for a busy machine was added, and replaced nothing. Both keep the 30 s.
They use the pace alone, so they could not show the gaps above. The test on real processes has kept its workload and its limit.

**Checked independently again.** With crowds of 9 to 150 on four cores, slow volunteers and retries, every request had a token or a 503 by 28 s. But such a crowd is refused almost whole, which is [bug 990](bug-990-a-crowd-at-slow-volunteers.md).
The test with slow volunteers then failed on 32 cores, where its 16 users are no overload and waited for over 45 s. That is among what is left. The test now gives its gateway four cores, on which it was written.

**Since streams have keep-alives,** the limit of 28 s is gone, and a request that the pace has no room for is refused when it comes ([overloads](../overloads.md)). No stream is silent for 15 s.
A long prompt's first token can still take over 30 s, in an overload too, and a request that does not stream hears nothing until its answer is whole.
