# When to send a canary

A canary has to come when a real request might have come, at every time scale from a burst down to the microseconds that a gateway
takes to send one request. The gateway cannot see ahead, and we would not delay real requests to make room.

## The options

Held-out AUC on size, timing, source and rate, each within 0.011, from about 4,000 canaries in virtual time:
`hearthmesh red-team scenarios/canaries/bursts.toml`, cut to 500 s. The first three rows each took a few changed lines in
`schedule.rs` or `gaps.rs`, which were not kept.

| timetable | one volunteer | the whole first stage | what gives it away |
| --- | --- | --- | --- |
| a coin for each request; the canary goes just ahead of it | 0.559 | 0.843 | a request right behind every canary |
| Poisson, at 2% of the running mean rate | 0.685 | 0.707 | the mean lags a burst at both ends |
| replay the gaps that followed earlier trips at this pace | 0.525 | 0.598 | a canary is never inside a clump |
| the same, and canaries also join and lead clumps (chosen) | 0.503 | 0.521 | |

Replaying gaps needs no model of the traffic. The `k`-th longest of `n` remembered gaps is proposed with chance 2% / `k`, and lapses if
a real request comes first. It survives with chance `k / (n + 1)`, so every remembered gap is as likely as any other to precede a
canary, and a silence has none.

## The wrong guess: a timer is good enough

We took a gateway for something that sends each request the moment it arrives. A busy one reads a clump of requests, sends them back
to back, and only then looks at its timers. So a timed canary came last in its clump, or on a millisecond tick, and real processes
leaked where virtual time had not. Four changes closed it (`d471c52`, `fa11924`):

- a canary that belongs in a clump takes its place in the order of requests, whatever the clock says;
- a lone one is timed by `timerfd`, and is dropped if that rings late;
- the canary is sent from the task that decided on it, since a new task would queue behind the clump;
- dropped canaries are made up for slowly, so that the share stays 2%.

Virtual time now has a gateway that takes time to send. [docs/canaries.md](../docs/canaries.md) has the figures from real processes,
overloaded ones among them.

## Steering by count

Canaries were first steered to a suspect whenever 20 trips had passed without one, and a real request was then sent elsewhere. That
keeps the suspect's rate, but lets it count to 20. Each draw is now independent of all others (`d635538`).

## What no timetable can do

With one request every 5 ms, give or take 1%, the first stage as a whole scores 0.998 and one volunteer 0.70: an extra trip has no
free beat to fall on. Only delaying real requests by about a gap would hide it. A pool with many users has no such beat, so we left it.

## A leak that was the red team's

It once reported 0.70 over all volunteers and 0.51 within each. One hash both picked a trip's hop and thinned out the real trips, so
the real ones that were kept were mostly from stage 1 (`f8d5373`). A control with a flawless injector had not shown it, because virtual
time taps only that stage.
