# 50. Long prompts made others' answers unverified

**Seen.** One user's long prompts left up to 77% of others' answers `unverified`. [Forecasts](../forecasting-audits.md) had since mended the plain case. They missed an audit that takes longer than forecast, and a quiet pool that then gets busy.

**Cause.** Nothing settles behind an open audit. Writing off the long session would free the others, but only drawn sessions have audits, so a cheater would keep its undrawn answers and lose its hits.

**Fix.** An unusually long session whose audit might hold others up is always audited. Then writing it off hides no draw. Gateways tell each other, through the leader, when requests wait for room,
and such a session then turns `unverified` while its audit goes on. At the auditor it waits in [its user's share](bug-51-comparisons.md), so it takes no thread from a short audit.

**Test.** `a_long_audit_gives_way_to_requests_at_any_gateway_whenever_they_come`.

**Cost.** Five times the audits of those sessions. In a pool of one pipeline that is any whose audit is forecast at over 1 s; a larger and calmer pool allows more.

## When long sessions were most of the traffic

"Unusual" was four times the median of requests, so one user could make its own length usual, if only by choosing a gateway that nobody else used.

**Fix.** A session is also unusual if it is four times the median of half of the gateway's *other* users, the latest 32. With no others it is, since they may be elsewhere or have yet to come.
Such a session gives way only to other users: progress reports now say whose requests wait. So a pool with one user loses no `audited` by it. Its audits cannot pile up either:
with two that have given way, the user's next long sessions are `unverified` before the draw, and with 64 under way its requests wait.

**Tests,** in `crates/dispatch/tests/gateway/long_audits.rs`: `a_long_audit_gives_way_to_another_user_though_long_sessions_are_all_the_traffic_so_far`, and the three after it.

**Cost.** A gateway with one user audits five times as many of its long sessions, in that user's share of the auditors' threads.

A length that most users send is still only sampled, and does not give way. That takes more than one user, and a pool has to be sized for it.

**Checked independently.** By reading only; no break was found. The former known-issue test now has users, and earlier audits of 2 s where they took no time.
That is narrower: a usual length whose audits have always been quick is only sampled, and does not give way if one then stalls.

The original case gives up after two minutes, and four busy cores answer only six of its eight long prompts in that time. `tests/manual/long_prompts.py` is the same, and goes on until eight are answered.
That was checked independently, line by line: it has the same pool, prompts, rate and patience, and allows no other label either.

## When earlier audits had been quick

That gap is closed: no forecast spares a session that is long only beside other users'. `so_it_does_if_every_audit_of_that_length_has_taken_no_time` is the former test with its users named, on 20 seeds.
It costs five times the audits of such sessions on small models too, where those take under a second.

**Checked independently.** By reading only: that last fix changed no existing test, and a lone user's further audits are held to the 64 that it may have under way. No way to overload the auditors by it was found.
