# Bug 461: the pace can leave a request with no reply for 30 s

**How it showed.** On the tiny model, with every answer displaced, 100 users sent a prompt of 4,000 tokens each. Not all had a token or an error after 30 s. [canaries.md](../docs/canaries.md#the-pace) has 12 s for one long prompt of SmolLM2 alone,
so by the pace's own sum 50 sessions suffice there at the usual share.

**Cause.** The fix of bug 62. A session waits for its whole prompt at the pace, which slows down with the number of sessions. The limits on waiting for room and for a route, from bug 61, do not cover that wait.

**Open.** No fix has been tried. A session could be refused before its coin if its wait would be too long. But a user who slows down the pace could then have others' long prompts refused, where now they are only slow,
and a large model would refuse every long prompt.

**Test.** `test_an_overloaded_pace_answers_or_refuses_within_thirty_seconds` in `tests/test_canaries.py` is expected to fail.
