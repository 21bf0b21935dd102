# Bug 461: the pace can leave a request with no reply for 30 s

**How it showed.** On the tiny model, with every answer displaced, 100 users sent a prompt of 4,000 tokens each. Not all had a token or an error after 30 s.

**Cause.** The fix of bug 62. A session waits for its whole prompt at the pace, which slows down with the number of sessions. The limits on waiting for room and for a route, from bug 61, did not cover that wait.

**Fix.** Before its coin, a session waits while the pace would take too much of its time. A request none of whose sessions has left after 25 s is refused, whichever way its coins fell.
One user makes others at most 1.5 times slower ([bug 460](bug-460-the-pace-tells-the-coin.md)), so alone it has nobody refused.

**What is left.** A prompt that waits over 10 s on an idle gateway has 2.5 times that wait. On SmolLM2 that is one of over about 1,500 tokens. No limit of 30 s can hold for every such prompt, unless a large model refuses them all.

**Cost.** In a crowd, or on a very busy gateway, a long prompt is refused where it was only slow.

**Tests.** `test_an_overloaded_pace_answers_or_refuses_within_thirty_seconds` in `tests/test_canaries.py`, and `a_crowd_is_let_in_only_as_far_as_all_of_it_leaves_in_time` in `gateway/pace.rs`. `known_issue_461_…` there shows what is left.
