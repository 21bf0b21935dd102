# Bug 58: a dripping volunteer was never replaced

**How it showed.** A volunteer held each step for 2.7 s, just short of late. 7 of 40 requests had no answer after a minute, while the others took 0.4 s.

**Cause.** Each step was timed alone, and the dripper's own steps lengthened the timeouts.

**Fix.** An attempt has a *lag*: what its steps took beyond four times the pool's lower quartile, or beyond 0.4 s if that is more. Quicker steps make it up.
Once the lag passes 3 s and the time of a replay, the next slow step is traced, for a route penalty, and the session moves. Each move doubles the next allowance,
so a pool that is slow everywhere costs few replays.

**Tests.** `a_session_leaves_a_route_that_drips_though_no_step_is_late` and `a_pool_that_is_slow_on_every_route_costs_a_session_few_replays`, in `crates/dispatch/tests/gateway/sessions.rs`.

`test_one_that_drips_holds_no_answer_for_a_minute`, in `tests/test_hostile_volunteers.py`, repeats the case that showed it.

**Cost.** An honest volunteer that is that much slower than its pool loses sessions too, each at the price of a replay. A hostile one can still hold each token for 0.4 s.

**Checked independently.** It broke for [a volunteer in `exact`](bug-234-dripping-in-exact.md).
