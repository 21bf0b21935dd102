# One scheduler

**The problem.** A full pool took everybody in and served nobody on time. [At full size](where-the-time-goes.md) 49% of requests failed, all by 30 s of silence. A request passed twelve gates, each with its own guess at capacity, and kept what it got at one while it waited at the next.

**What there is now** is in [the manual](../docs/architecture.md#admission). This is how it came to be so. *The model* is `crates/dispatch/src/schedule/tests/world.rs`: real schedulers and meters before pipelines that are a delay and one bottleneck.

## The shape

- **A verdict after a second,** and not a forecast at the door. A burst of 10 s and an overload look alike at first, so some requests have to wait long in both. Those are promised a turn, and after 10 s may overdraw the windows. Refusing them late would have been a tenth of all refusals at twice the capacity, by calculation.
- **Patience comes back at half a second a second.** In an overload of twice the capacity a line grows by a second a second, so it never gets long again. A state that merely expires would let a small pool build a new line of 12 s whenever chance gave it a pause.
- **The window of prompts is the back pressure of all later gates.** A request holds its rows until its first token. So by Little's law few wait for a route, for settlement or for the floor, and none of those has to be a resource.
- **The trip is measured, and not the gap.** The gap has the floor in it, and a user's slow grammar. The price is that a gateway whose head is the limit does not see it.

## What was tried

| try | what it gave | what replaced it |
| --- | --- | --- |
| Shrink the window by a tenth in each period while audits lag. | In the model, at five times the capacity, auditors did 48 to 55% of their work: the window fell to nothing, and then let the next wave in. | Hold sessions to what auditors get through in a session's time: 89 to 95%. |
| Tokens may take 1.15 times their quickest trip. | On real processes and a busy machine, lightly loaded tokens took 1.05 to 1.35 times that, and the window sat at 8 to 25 sessions. | 1.18 times, at least 0.2 s, and at least 64 sessions unless those would fill half of the uplinks. |
| A gateway whose tokens are late with the fewest sessions forgets its unloaded trips. | Two gateways took turns at it, and after 13 minutes gaps were 13 to 15 times the idle ones. | An excuse, once 40% of the sessions have gone with no relief. It is at most 1.3, unless the lateness came in a jump. Gaps stay at 1.18 to 1.35. |
| Set the window to what the last two periods showed. | With answers of 12 tokens, sessions came by waves, and the pool did 77 to 86%. | Move it three tenths of the way: 89 to 92%. |
| Serve equals oldest first. | At five times the capacity a first token came 0.8 to 1.0 s later than in an idle pool. | Newest first in an overload: 0.1 to 0.2 s. |
| Forecast by sessions over the unloaded trip. | On one core, where trips took 15 times that, 1,100 turns were promised. | By the tokens that the pool is seen to give. |
| A due request may begin below twice the window. | A window is never under half of what it holds, so that had no end: 1,800 sessions, and waits of 64 s. | 1.8 times. |
| Lines that pongs show to be longer count as a part of the unloaded trip. | A starved gateway's pongs are slow too. Multiplied by eight for batches, that excused its overload. | Only 15 ms or more on every line counts, and it is not multiplied. |
| Measure only when a request comes. | Lines had been slow for 10 s when 80 requests came, and 47 to 330 were refused before the pongs were back. | Measure while any session runs. |
| The window holds for everybody. | After the loss of a fifth it stayed shut for 20 s, also to users who had nothing. | Each user has an even share of 40% of it, or of 90% among up to 48 users, whatever others hold. At 70%, two gateways' shares ended at one to four. |
| Hold the window back as soon as tokens are late. | Convoys make a trip 1.11 to 1.17 times as long with cores idle. With a busy machine on top, 660 streams got 554 tokens a second and 12,545 refusals, where the release gave 1,315 and none. | On far routes, only once trips have been 1.53 times as long, and then for two minutes. The first wave overshoots more: a greedy user at one gateway costs the others up to 7.5% in the model, where it was 1.7%. |
| Any such lateness holds it back. | In the model, on trips that batches had lengthened by 30%, a stall of 5 s had 39 to 57% refused for two minutes. | The sessions must also have grown by a fifth. |

The six before the last showed only on real processes. The model has no processor that the gateway shares with its pool.

## What the model shows

Before the table's last three changes: five pools, limited by processors, uplinks, caches, auditors, and processors with short answers, each with three gateways and 1,500 skewed users. Of 80 runs at twice the capacity, 4 missed one of the tests' figures, and so did 2 of 80 at five times, 1 of 80 at four fifths, and 1 of 80 with a greedy user.
The tests allow 88% of a calculated capacity, and on uplinks a first token that is 3.5 s later. There it is 2.0 to 3.1 s later at twice the capacity, which misses the goal.

## On real processes

Before the table's last two changes: `hearthmesh-lab overload uplinks twice`, once, on four shared cores, with the best work given as 900 rows a second: 109% of that, 98% of refusals within 2 s, first tokens 1.2 s later and gaps 1.04 times those of an idle pool. Nothing hung or broke off.
An earlier build on a busier machine had gaps of 1.51 times, which was not traced. For the first 20 s of the overload, first tokens took 4 to 13 s: those requests were taken for a burst.

Before its last change, `uplinks fivefold batch` was within every limit: 100% of 950 rows a second, first tokens 1.0 s later, gaps of 1.07 times.
`processors twice --short` missed four, with about 1.2 cores to be had on a machine that was full of other work: 62% of the best work, gaps of 1.51 times, the lightest users refused 57% against the heaviest users' 67%, and a last refusal 6.8 s after the end.

On cores of its own, **`processors twice --short` missed two limits in each of three runs** of e43345ea. Those and one run of f0800d93's nodes went at the same time, each on four of an otherwise idle AMD EPYC's 32 cores.

| | f0800d93 | e43345ea | limit |
| --- | --- | --- | --- |
| best work, tokens a second | 6,316 | 6,603; 6,169; 6,849 | |
| work, % of that | 129 | 119; 124; 110 | 90 |
| median gap, times the idle one | **2.76** | **1.32; 1.30; 1.27** | 1.25 |
| median first token, s later than idle | 0.81 | 0.19; 0.30; 0.19 | 2 |
| the same, with those behind their user's own | 1.08 | 0.86; 0.88; 0.76 | |
| the last refusal, s after the end | none | **7.0; 7.1**; 2.5 | 5 |
| refused of the heaviest users' requests, % | 0 | 8.2; 2.9; 24.7 | |
| of the lightest users' | 0 | 5.8; 2.2; **20.0** | three quarters of that |

Nothing hung, broke off or was wrong, and refusals came within 2 s. But the overload lasted only 27.5 s, and work above 100% shows that the short form finds too low a best, so the load was less than twice the capacity.
Late in the two runs that refused least, the median first token of all who were admitted was about 10 s. The full form has not run on quiet cores, and `fivefold` was cut off by a time limit before it gave a figure.

## The full form, with uplinks, caches and auditors as the limit

Each is one run of `hearthmesh-lab overload`, with the changes for [lagging auditors](lagging-auditors.md) and [overdue requests](overdue-requests.md), on a machine whose load was about 90 on 32 cores. A pool had one core and its users another.
The best work was 940 tokens a second on uplinks that allow 1,063, and 316 with caches that allow 480.

| | uplinks, twice | fivefold | caches, twice | fivefold | limit |
| --- | --- | --- | --- | --- | --- |
| work, % of the best | 99 | 102 | 101 | 96 | 90 |
| refusals within 2 s, % | 99.4 | 99.5 | 100 | 99.2 | 95 |
| refused of the heaviest users' requests; of the lightest, % | 58; 41 | 89; 63 | 69; 26 | 94; 66 | three quarters |
| median first token, s later than idle | 1.1 | 1.0 | 1.5 | 1.4 | 2 |
| median gap, times the idle one | 1.21 | **1.28** | 1.16 | 1.22 | 1.25 |
| the last refusal, s after the end | 2.4 | 0 | 1.3 | 0.5 | 5 |
| idle waits were back, s after it | 25 | 29 | 27 | 29 | 300 |

Nothing hung, broke off, or was wrong or unverified. With both limits, `cold` and `bursts` refused nobody, and `greedy` none of the others' requests. That user asks at all gateways. `batch` and `processors` were not run.

**With auditors as the limit it misses.** `auditors twice --best 4500`, with two cores for the pool, did 79% of that work, by its timeline. It still refused half of the requests 5 to 15 s after the overload, and was stopped two minutes later, before idle waits were back.
After the first wave it did a third of the work for 40 s. That auditor gains much from batches, so it probably seems slower the less it is given.
The 4,500 is a choice: the search on 7847f772 reached 5,046 for one step and then held 1,947. At twice the latter that build refused nobody, and its idle waits were not back in five minutes.
Side by side on crowded cores, 7847f772 did 1,942 tokens a second and the new code 1,702. With their auditors' cores swapped they did 1,700 and 1,950, so the changes are not the cause. The other trials were not run with auditors.

## Users who starved after a loss

In `tests/test_overload.py` 40 users ask far too much of one core, and after 25 s a fifth of the volunteers die. Now and then some user got nothing in the last 20 s, and with answers twice as long that was usual (bug 3201). The gateway's log of each period showed three things.

1. **A cold pool took its first crowd's trips for idle ones.** Those were 94 to 139 ms, and not 35 to 60. What is not lines counts as arithmetic, which batches may make eight times as long. So tokens were on time at up to 0.68 s, and not 0.2 s. The window rose to 1,000 sessions, and answers of 40 tokens took 37 s.
2. **The promises of the first seconds come due together,** and overdraw the window 1.8 times: 1,770 sessions in that run.
3. **Then the window is shut until sessions end,** and the loss shrinks it further. Whoever held more than an even share got nothing, for as long as an answer took. No size of the first wave mends that, since answers can be of any length.

| try | by itself | kept |
| --- | --- | --- |
| Beside a trip that was only seen in a crowd, batches may take less: eight times over the root of the crowd, and at least twice. | Cold starts on a busy core reached 920 to 1,120 sessions in four runs, where three had reached 880, 1,400 and 1,790. Those four had the next change too, which only adds sessions. | yes |
| A user who has sessions may begin another after 5 s, whatever the windows hold, at half of an even share of the pool's tokens. | In the model of that test, up to all 40 users went unserved with neither change, and now none does in nine cases. The other models missed a figure in 13 of 160 overloads, with it and without. | yes |
| A heavy user may do that too. | A greedy user cost others over 0.1% in 8 of 200 runs, against 7 without and 8 before any change. One of those is a run that the tests make. | no: it gains nothing, and a heavy user waits behind its own |
| In an overload, count the overdraft as ahead in the line, so that less is promised. | 17 of 160 overloads missed a figure, against 13. Refusals outlasted the overload by up to 14 s. | no |

The second point stands: a burst of 10 s has to be served, and cannot be told from an overload in time.
Our wrong guess was that the first wave alone was the cause. The test's client also falls behind on a busy machine, by up to 26 s, and then sends its arrears at once.

With both changes, on a machine that was full of other work, the test passed 17 of 17 runs and the one with longer answers 11 of 11. In 12 of those a busy loop had half of the pool's core, which then finished a sixth to a third as many answers.
The longest wait for a first word was 21.3 s, of 30 that are allowed. The least-served user had two answers or more after the loss in 22 runs, and one in six: four with the busy loop, and two in which the client's arrears shortened those 20 s to 11 and 13. No run had an idle machine.

`hearthmesh-lab overload processors twice --short` shows no gain. Its routes are far, so only the second change acts there. Each pair ran at the same time, on two busy cores each.

| | before | after | limit |
| --- | --- | --- | --- |
| best work, tokens a second | 2,174; 2,127; 1,766 | 2,035; 1,845; 1,962 | |
| work, % of that | 93; 110; 103 | 94; 114; 122 | 90 |
| refusals within 2 s, % | 96; 100; 98 | **89**; 100; 100 | 95 |
| median first token, s later than idle | 1.4; 1.3; 0.5 | 0.6; 0.8; 1.0 | 2 |
| median gap, times the idle one | **1.46; 1.52; 1.34** | **1.42; 1.43; 1.44** | 1.25 |
| refused of the heaviest users' requests, % | 56; 45; 25 | 44; 32; 22 | |
| of the lightest users' | 26; 20; **20** | 25; **35**; 15 | three quarters of that |

The heaviest were refused less often in each pair, which may be the change's price. Three such runs cannot show that.

## What is left

- Auditors hear of a session only as it ends, so the first wave of an overload overfills them. If one user sends it to one gateway, the other gateways refused 20 to 30% of their users in the model, and up to 7.5% with other limits. That is bug 3200. At baace9ba it is 29 to 34%, and up to 5.7%.
- With sessions of minutes, [slow auditors still cost labels](lagging-auditors.md#what-is-left).
- A pool that becomes over 1.5 times slower, with no sign in its pongs, refuses for about a minute.
- A gateway that has never seen the pool idle takes a part of the queue for the trip.
- A request's later choices no longer wait for room at the auditors.
- The lab's simulator does not drive the scheduler. Sessions that lack a route still take turns in the driver, and the router still refuses full uplinks.
- A step with guesses counts like one without.
