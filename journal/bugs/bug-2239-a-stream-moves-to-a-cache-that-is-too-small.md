# Bug 2239: Ctrl-C moves a stream to a volunteer whose whole cache is too small

**Who found it.** An independent test of the fix of [bug 2053](bug-2053-ctrl-c-breaks-streams.md).

**How it showed.** A stream of 3,200 rows left its volunteer for one with 2,800, and broke off as too long.

**Cause.** Where no claim suffices the largest is tried, and the leaver was not counted among those.

**Fix.** A session stays with a leaver that holds more of what it may grow to than any other volunteer of that stage could.

**Test.** `a_leaver_keeps_a_stream_that_is_or_may_grow_too_long_for_the_others` in `dispatch/tests/gateway/sessions/caches.rs`.

**Cost.** A stage's only large volunteer takes longer to leave.
