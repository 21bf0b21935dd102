# Bug 333: hostile volunteers and greedy users together filled a pool that has few caches

**How it showed.** With caches of 64 MiB, [all attacks together](../all-attacks-together.md) cost another user 3,944 of 6,000 requests. There were two causes.

| in 45 s | lost, of 450 | with |
| --- | --- | --- |
| before | 151 | 503: the honest volunteers' caches were full |
| with the first fix | 137 | 429: the user was held to one request at a time |
| with both | 0, and 0 of 6,000 in ten minutes | |

**Claims were believed.** Users' shares came of the sessions that volunteers said they had room for. Each hostile one said 1,024, so long streams filled the honest ones.
Now a volunteer adds one free place at most until a token has come through it, and again after it has deserted or failed twice in a row. A claim above its stage's median counts up to about twice the sessions that it has had.
So a false claim to little shrinks nobody else's either.

**Greedy users left a share of one.** Each takes four fifths of what is left, so three leave next to nothing. Then each step that a volunteer sat on held up all of the other user's requests.
So eight requests of up to 256 rows came to book no caches; see below for more.

**Tests.** `one_volunteer_at_each_stage_cannot_inflate…` in `crates/dispatch/tests/gateway/routing.rs`; `caches_that_are_only_claimed…` and `large_caches_count_once…` in `sessions.rs` there;
`users_who_hold_all_the_caches…` in `admission.rs`. Four tests of shares in that file now use 300 rows for 100, so that their sessions still book caches.

## Too little slack

**How it showed.** On busy cores, later runs lost 42 and 18 of 600, and 115 of 6,000, with 429s and timeouts. The median request took 4 to 21 s.

**Cause.** Nine requests at once are too few: at the canaries' pace each took 0.65 s, and 3.6 s if a volunteer sat on it. And one that found the eight places taken waited for the ninth alone,
even after those were free, with all of its user's others behind it. Besides, the eight came on top of a user's share, so one user could take every session of a small pool.

**Fix.** A user may have 64 short sessions. One that waits takes whichever room is free first. Short or not, one user has at most four fifths of the pool's sessions.
[The same run](../all-attacks-together.md), beside a compiler, then lost none of 6,000, and its median took 0.9 s.

**Tests,** in `admission.rs`: `beside_them_it_loses_no_request…` and the three after it. The last two show what one user gets of an empty pool with short requests, and that many short choices book caches.
Each was seen to fail with its rule taken out. So were `users_who_hold_all_the_caches…`, `one_volunteer_at_each_stage…` and `caches_that_are_only_claimed…`.
`large_caches_count_once…` guards against believing too little, too.

**Cost.** All users' short sessions are together no more than the pool has sessions. So a few users who flood it with short requests leave another fewer of those than before. That pool has no room.

**What it does not do.** No stream is ended to make room. So a volunteer that serves for a while and then stops takes away room that was shared out, as a crash does. And beside several greedy users,
longer requests than these still go one at a time: that pool has no room.

**Checked independently,** before that last fix. By reading only: 300 rows book what 100 did and no assertion changed, so those tests are as strict for sessions that book caches, but no test in `admission.rs` showed that a short request with many choices books them, or what one user gets of an empty pool with short requests.

**Checked independently,** after it. By reading: `many_choices_get_no_more…` only gained a case. `large_caches_count_once…` now also holds a large claim to the usual one until it is borne out. No flood of short requests by several users was run.
