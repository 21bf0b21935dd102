# Bug 2054: one small volunteer cuts a user's share from 60 requests to 3

**Who found it.** An independent test of stress.

**How it showed.** A machine with `--cache-mib 3` joined beside a large one. Three requests of 1,040 rows then ran at once, and 36 of 60 were refused.

**Cause.** A claim above a stage's median is believed for twice what the volunteer has borne. That was counted in sessions, and spent in rows, at 256 for each. So longer sessions used the belief up before it could grow.

**Fix.** What a volunteer has borne is counted in the rows that were booked there. Counting them once was not enough: with two of three sessions on the small machine, the share still stood at three. So rows beyond 256 count twice.

**Test.** `long_sessions_bear_a_large_cache_out_beside_a_small_one` in `dispatch/tests/gateway/sessions/caches.rs`.

**Cost.** A false claim can be borne out by rows that were booked and not yet used. It fills no other volunteer's cache, since each now has its own booking.
