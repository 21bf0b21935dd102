# Canaries without content, and lengths by prediction

Promise 5 stopped covering content, and was missed on a production trace with bursts. The injector had 1,900 lines, over half of them for values and repeats.
Those went first (`f182300`), with decoys and the gossip between gateways. [canary-content](canary-content.md) and the lengths of
[canary-sessions](canary-sessions.md) describe what was removed.

## The measurement came first

`dcd58e9` holds out other parts of a looped trace, and gives the classifier twins and neighbours of both lengths. It keeps the five periods, and only orders trips by their
place in the trace, so each part is trained on as much as before. We had hoped that much of the miss was the trace being learned by heart. It was about 0.01 for one
volunteer, and for the first stage the new clues took that back.

One interval now both passes and breaks a run. With plain 95% intervals, six scores and a few dozen canaries, we reckoned that one short honest drill in twenty would fail. So below
about 900 canaries the interval is widened until luck fails one score in 30,000. A score of 0.569 on 440 canaries is broken by that rule.

## The leak in routes or retries was not found

A tenth of 4,096 volunteers had scored 0.568 under faults, and the first stage 0.513. We killed and paused volunteers, gateways and verifiers:

| | canaries scored | a tenth |
| --- | --- | --- |
| `78f843c`, 328 processes (`tenth.toml`) | 1,602 | 0.496 ± 0.015 |
| the same, overloaded on four shared cores | 682 | 0.485 ± 0.023 |
| `78f843c`, 4,096 processes, 500 requests a second | 813 | 0.492 ± 0.021 |
| the new injector, likewise | 804 | 0.491 ± 0.023 |
| the simulator with taps put in by hand, 4,096 volunteers, 1,200 a second | 3,801 | 0.499 ± 0.010 |

Routes, retries and deadlines never look at whether a request is a canary. Nor does the first stage's lower score point to them: in so large a pool only a tenth of that stage is tapped, and in our
runs its interval was ± 0.06 or more. We did not have the original scenario, and did not run real processes at 1,200 a second. So the 0.568 is unexplained.

We did make a leak of our own, which the drill of an overloaded pool found: 0.59 to 0.65. The one injector made the stand-in's rows in a task, as a language model's prompt is made. On a saturated
gateway that task waited behind a whole clump of requests, so the canary came last. Rows that are not ready are now made on the spot, and four runs gave 0.49 to 0.54 ± 0.07. A language model's prompt
cannot be made on the spot, and has not been measured in an overload.

## Two simpler designs for lengths

The old design mixed six memories with precedents for the prompt, and then replaced lengths that had come only once. These are the first stage's AUCs from sizes alone, with smaller
trees than the red team's and 5,000 canaries or more, so each is within about 0.01.

| | chat trace | in bursts | code trace | steady |
| --- | --- | --- | --- | --- |
| the old design | 0.528 | 0.555 | 0.637 | 0.548 |
| copy one of the last 4,096 sessions, and move 30% by up to a tenth (`bed0efd`) | 0.625 | 0.622 | 0.694 | 0.567 |
| the same, of the last 256 | 0.704 | 0.683 | 0.860 | 0.842 |
| predict each bit of each length from running means (chosen) | 0.517 | 0.519 | 0.611 | 0.516 |

With the whole red team, for one volunteer and then the first stage, ± 0.007:

| | chat trace | in bursts | code trace | steady |
| --- | --- | --- | --- | --- |
| the old design | 0.520, 0.546 | 0.552, 0.573 | 0.587, 0.692 | 0.539, 0.564 |
| prediction | 0.510, 0.540 | 0.511, 0.546 | 0.581, 0.682 | 0.514, 0.524 |

The code trace is the other half of Azure's 2023 data set, and is not in this repository. Its requests come in clumps on a beat, and a prompt's length often comes again within seconds.

What we got wrong on the way:

- Answers were learned as they ended. After a burst the short ones end first, which the regression took for a trend: 0.61 on steady sizes in bursts, and 0.52 once they were learned in the order of their starts.
- A regression that had lived through calm times took 900 requests to follow an abrupt change. A mean that departs by four standard errors now restarts the long run.
- We blamed too few twins on collisions in the table. Thirty-two times the slots changed nothing. Two clues said nearly the same, and their difference was learned too slowly.

Precedents followed a drift that recurs a little better, and their test went with them. Its measure of lag is now about 0.03, where its limit was 0.025.

## Indistinguishable by construction

For lengths we found no way. The first stage knows all that a gateway knows, and more. A canary that takes a user's lengths has a twin every time, whichever goes first.

For time there is one: delay every request, users' and canaries alike, by an exponential time. The first stage's AUC from timing alone:

| mean delay | none | 1 ms | 5 ms | 20 ms |
| --- | --- | --- | --- | --- |
| today's timetable, code trace | 0.640 | 0.539 | 0.516 | |
| today's timetable, chat trace in bursts | 0.525 | 0.510 | 0.505 | |
| a plain coin for each request, code trace | | 0.588 | 0.517 | 0.501 |
| a plain coin, chat trace in bursts | | 0.623 | 0.551 | 0.510 |

The coin would remove `gaps.rs` and its timer, but needs a delay of several gaps, which is seconds in a quiet pool. A millisecond on top of today's timetable helps. But lengths would still miss
on the code trace, and without link delays verification already takes the tenth that it may add to the slowest requests, about 3 ms. So we added nothing, and the promise is reported as missed. A
delay that is a small share of the pool's own latency is the first thing to try next.

## Conversations

`conversations.toml` scores 0.597. The load generator lets turns that are due take the place of new requests, so long prompts come in runs, across gateways. In a small model of that, sizes scored
0.542 with the runs and 0.515 without. We have not accounted for the rest.
