# Bug 2481: a stream pauses for an hour, and then breaks off

**Who found it.** The author of [booking caches](../booking-caches.md), who listed it as a limit.

**How it showed.** In virtual time, three answers of 30,000 tokens shared a cache of 32,768 rows, at four tokens a second. One paused after 17,773 tokens, and got an error an hour later.

**Cause.** A paused answer's reservation kept out new requests, but not the growth of running answers. So it waited for their ends, however far off.

**Fix.** No booking grows into rows that are reserved for a paused answer. The one that would have grown pauses behind it. Each replay books 1,024 tokens ahead, so that is a turn.

**Test.** `answers_that_do_not_fit_together_take_turns_however_long_they_are` in `dispatch/tests/gateway/sessions/caches.rs`.

**Cost.** A replay and an audit for each turn, while caches are that short.

## Bug 2480, which is left

Gateways do not see each other's reservations. A session that needs more than its gateway's share waits for as long as the others keep that volunteer full, and breaks off once it has used up its attempts, after a quarter of an hour or more.
A fix needs volunteers to keep the line. The test is `known_issue_2480_…` in the same file.
