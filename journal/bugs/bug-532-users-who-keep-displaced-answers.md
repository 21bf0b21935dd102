# Bug 532: many users together can make another's canary late (open)

**How it shows.** By reading. Users can hang up until their answers are displaced, and so keep more of those open than the pace allows for. The reference then favours each user's newest.
That protects a new canary, and any canary from one user. But if many users keep opening new ones, at some 50 requests for each, another's long canary falls behind and is late.

**Partly fixed.** Among users' newest answers, those of users who have not hung up in the last ten minutes come first. To get ahead of such a user, each attacker has one toss in ten minutes, and not fifty in a row.
Only the reference's order changes, so the pace still tells nothing.

**Why the rest stays.** A user who has hung up too looks like one of them. Slowing the pace for them was tried, and lets the coin move the pace ([bug 460](bug-460-the-pace-tells-the-coin.md)). Favouring the oldest makes every new canary late, at no further cost to those users.

**On the present floor** the fix was lost, and [is back in another form](../one-floor.md#back-toward-12-in-5000).

**Tests.** `users_who_hang_up_until_they_are_displaced_…` and `known_issue_532_…` in `crates/dispatch/tests/floor/`. That a later turn marks its user has no test.

**Checked independently.** By reading. Later turns got round the fix ([bug 700](bug-700-later-turns-choose-displaced-answers.md)). That a hang-up is noted had no test: `a_user_who_hangs_up_…` in `gateway/language/canary.rs` is one.
