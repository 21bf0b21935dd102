# Bug 2481: a stream pauses for an hour, and then breaks off

**Who found it.** The author of [booking caches](../booking-caches.md), who listed it as a limit.

**How it showed.** In virtual time, three answers of 30,000 tokens shared a cache of 32,768 rows, at four tokens a second. One paused after 17,773 tokens, and got an error an hour later.

**Cause.** A paused answer's reservation kept out new requests, but not the growth of running answers. So it waited for their ends, however far off.

**Fix.** No booking grows into rows that are reserved for a paused answer. The one that would have grown pauses behind it. Each replay books 1,024 tokens ahead, so that is a turn.

**Test.** `answers_that_do_not_fit_together_take_turns_however_long_they_are` in `dispatch/tests/gateway/sessions/caches.rs`.

**Cost.** A replay and an audit for each turn, while caches are that short.

Between gateways the same was [bug 2480](bug-2480-other-gateways-keep-a-volunteer-full.md).
