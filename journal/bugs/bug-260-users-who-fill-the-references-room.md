# Bug 260: a few users could make a gateway refuse everybody

**How it showed.** On the tiny model, with every answer displaced, 17 users asked for long streams. Once those had booked the reference's room, the next request waited 20 s and got 503.
By the same sum two users suffice where the room is four contexts, as on SmolLM2. At the usual share they can hang up until their answers are displaced, which a receipt shows.

**Cause.** The fix of bug 62. Every language session waited for the reference's room before its coin, even if its user had booked none.

**Fix.** A user with under an eighth of the room never waits. At first nothing more was displaced while twice the room was booked, so that enough users could suspend a gateway's canaries.
Now every answer that the coin picks is taken. Memory is bounded by the rows that caches really hold: beyond twice the room the longest give way, and are computed again later.

**Tests.** `test_users_who_book_all_the_references_room_shut_nobody_else_out` and `test_users_who_keep_displaced_answers_open_suspend_no_canary` in `tests/test_canaries.py`.
In `gateway/reference.rs`, `users_who_fill_the_room_together_shut_nobody_else_out` and `answers_that_overfill_the_room_…`.

**Cost.** The reference's caches may take twice the room, and a context for each thread. Users who really fill them make the canaries of longer sessions late, and users who keep displaced answers open slow down the pace.

**Checked independently.** By reading, and by 20 runs of the unit tests, in which caches that gave way were computed again bit for bit. No cache was made to give way on real processes.
By the pace's own sum, one user who keeps 64 displaced answers open slows everybody 14-fold on two threads, which brings on [bug 461](bug-461-no-limit-on-the-paces-wait.md) sooner.
`one_users_work_does_not_hold_up_anothers` passed 392 times on busy cores. It is weaker than the test that it replaced: one user may now have every thread for a step, and no test has a step that never ends.
