# Bug 333: hostile volunteers and greedy users together filled a pool that has few caches

**How it showed.** With caches of 64 MiB, [all attacks together](all-attacks-together.md) cost another user 3,944 of 6,000 requests. There were two causes.

| in 45 s | lost, of 450 | with |
| --- | --- | --- |
| before | 151 | 503: the honest volunteers' caches were full |
| with the first fix | 137 | 429: the user was held to one request at a time |
| with both | 0, and 0 of 6,000 in ten minutes | |

**Claims were believed.** Users' shares came of the sessions that volunteers said they had room for. Each hostile one said 1,024, so long streams filled the honest ones.
Now a volunteer adds one free place at most until a token has come through it, and again after it has deserted or failed twice in a row. A claim above its stage's median counts up to about twice the sessions that it has had.
So a false claim to little shrinks nobody else's either.

**Greedy users left a share of one.** Each takes four fifths of what is left, so three leave next to nothing. Then each step that a volunteer sat on held up all of the other user's requests.
Now eight requests of up to 256 rows book no caches. Together they have the rows of the one session that every user may have anyway.

**Tests.** `one_volunteer_at_each_stage_cannot_inflate…` in `crates/dispatch/tests/gateway/routing.rs`; `caches_that_are_only_claimed…` and `large_caches_count_once…` in `sessions.rs` there;
`users_who_hold_all_the_caches…` in `admission.rs`. Four tests of shares in that file now use 300 rows for 100, so that their sessions still book caches.

**Still open.** Those runs were before a small change to the first fix. After it, with 429s and timeouts, 42 and 18 of 600 were lost in two runs beside a compiler or other tests, and 0 of 450 in one without.
The median request took 21, 21 and 7.5 s. So there is little slack: nine requests at once are too few where processors are short. Only `manual.all_attacks` shows that.

**What it does not do.** No stream is ended to make room. So a volunteer that serves for a while and then stops takes away room that was shared out, as a crash does. And beside several greedy users,
longer requests than these still go one at a time: that pool has no room.

**Checked independently.** By reading only: 300 rows book what 100 did and no assertion changed, so those tests are as strict for sessions that book caches, but no test in `admission.rs` now shows that a short request with many choices books them, or what one user gets of an empty pool with short requests.
