# Bug 333: hostile volunteers and greedy users together fill a pool that has few caches

This is open. No fix was tried.

**How it shows.** With `CACHE_MIB = 64`, [all attacks together](all-attacks-together.md) cost another user 3,944 of 6,000 requests. In runs of 45 s, `32fa79f` lost 193 of 450,
and today's programs without the hostile volunteers lost none.

**The likely cause,** by reading. A gateway works out users' shares from the sessions that volunteers say they have room for. Each hostile one says 1,024, and serves none.
With one at every stage the shares are far too large, and long streams fill the honest volunteers' caches. A claim should count only as far as it has been borne out.

**Test.** `known_issue_one_volunteer_at_each_stage_can_inflate_the_caches_that_users_share`, in `crates/dispatch/tests/gateway/routing.rs`, shows that cause, and not the loss.
