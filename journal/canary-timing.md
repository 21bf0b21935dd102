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

Virtual time now has a gateway that takes time to send. [docs/canaries.md](../crates/dispatch/docs/canaries.md) has the figures from real processes,
overloaded ones among them.

## The same guess again, with 10,000 canaries

The first full drills (`badcc84`, on a machine with three times more work than cores) failed: the first stage scored 0.558 on the Azure trace and
0.536 in bursts, and openings 0.555. Short runs had been too noisy to show it. We tabulated the share of canaries by the gap to each neighbour. Within
100 µs of another trip from the same gateway there were 0.55 times as many as there should be. The causes (`1a37ba9`):

- a canary that joins a clump waited for its timer, so the gateway rested and lost its core. It now stays awake;
- making an input took longer than reading a request. It is now made ahead;
- which clumps are mere chance was judged by the *mean* short gap, which one stall makes huge. It is now the median;
- an audit was started after the user's answer was written, and a canary has none: it was opened 130 µs sooner. Audits now go first.

That share is now 0.73 to 1.0, and openings score 0.51 or less in the full drills. Next to a trip from the *other* gateway it is still 0.6, since one client feeds both.

## Sizes: a leak that the red team missed

Sizes were picked from the last 256 requests. So a canary's size is, on average, once more among those than a real one's. That one
number scored 0.556 on taps where the red team had 0.536 from everything; it now has the feature (`09cb9c9`). A long memory hides it, but lags.
On the sizes that two drills recorded, with a classifier that knows only sizes and is tested on other parts of the trace than it learned from:

| memory | Azure | steady sizes |
| --- | --- | --- |
| the last 256 | 0.521 | 0.556 |
| a learned mixture of 4 lengths, on exact sizes; planned 50 requests ahead (`1a37ba9`) | 0.539 | 0.508 |
| of 6 lengths, on bands of sizes, learning 4 times faster | 0.516 | 0.512 |
| the same with 10 lengths, and not planned ahead | 0.506 | 0.509 |

We landed the second row on the strength of short runs, and the full Azure drill failed again at 0.553. Exact sizes are too many to tell a short memory's
worth. We kept the third, with a plan that is at most 24 requests old (`ea34e09`). Where the classifier may learn the looped trace by heart, the
Azure column is 0.01 to 0.02 higher. The full Azure drill then gave 0.508 alone, 0.515 for a tenth and 0.539 for the first stage, which still
fails it. Virtual time, which has no stalling client, gives 0.531 there, so we take most of what is left to be sizes.

## The Azure trace: mostly learned by heart

We had taken the first stage's 0.539 for sizes that lag and for clumps across gateways. On cores of its own the same code scored 0.524
(`1d524d1`), so half of the excess was the crowded machine. In virtual time it scored 0.531, and timing alone gave 0.529.

The drill plays the trace's 19,366 requests 27 times, so the trips that are held out have the very gaps and sizes of those that were learned from. We
scored the same taps in two ways, with another library's trees:

| held out | all | sizes | timing |
| --- | --- | --- | --- |
| other times, as the red team does | 0.531 | 0.522 | 0.528 |
| other parts of the trace | 0.510 | 0.503 | 0.506 |

An injector that *sees the future*, and picks time and size from the requests on both sides, scored 0.522 to 0.539 with four widths of window.
So about 0.52 is the floor in virtual time, which has no jitter to blur the loops. We left the scenario as it is: traffic does recur, and a
volunteer may learn that. So the injector now learns it too. Means of six seeds, each within 0.003, for the first stage in virtual time:

| | Azure |
| --- | --- |
| as it was | 0.529 |
| memories that are weighed 12 times more slowly | 0.532 |
| 4 times more slowly, and no plan made ahead | 0.527 |
| sizes from *precedents*: what came next when the mix and the pace were last like this | 0.522 |
| half as many precedents; twice as many | 0.523; 0.523 |
| precedents correct the rate as well | 0.523 |

We kept precedents for sizes alone (`b87c301`). The memories take over when they foresee better, as after a change that is new. Then, on
traffic that we had not tuned to:

| | Azure | its other column of sizes, backwards | Azure, 4 gateways | a drift that never recurs | jumps that never recur |
| --- | --- | --- | --- | --- | --- |
| before | 0.526 | 0.531 | 0.536 | 0.515 | 0.518 |
| after | 0.524 | 0.524 | 0.529 | 0.519 | 0.520 |

The gain is about 0.005 where traffic recurs. Where it does not there is none, and perhaps a loss. With more gateways each knows less of what the first stage knows.

The same commit sets timers early by as much as they ring late, since a lone canary could not end a pause shorter than that. On real processes
the two together took the first stage from 0.524 to the figure in [docs/canaries.md](../crates/dispatch/docs/canaries.md).

Two designs we worked out and did not build:

- **A canary takes a real request's slot,** and the request goes a little later. All that came before the canary is then real. But every canary has
  a request close behind it, which is the first row of the first table, and a volunteer can wait for that before it signs. Hiding it takes a delay
  of many gaps, 4 ms each, where a whole trip takes 2.5 ms.
- **One gateway nudges another** to send at the same instant. Within 100 µs of another gateway's trip there are 0.6 to 0.9 times as many canaries as there should be.
  The missing ones are under 2% of all, which is worth less than 0.01, and a nudge takes about as long as the gap that it should fill.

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
