# Attempts that were given up are no requests

**How it showed.** A drill on two cores, at twice the rate that they can serve, reported promise 2 broken. Its cheater searches for an output that frames the next stage, which is slow.
It shows only in some runs: in the other six of our seven the cheater was flagged within 8 s of its start.

**What the record said.** In the seventh, the cheater carried 4,348 hops from 30 s on, and 469 were beyond the bound. It had fallen behind, and worked through its queue in order: the median hop left it 75 s after its ticket was issued.

| its hops | within the bound | beyond |
| --- | --- | --- |
| of a request that had already ended, on another route or with an error | 2,955 | 348 |
| of a popular input, with no answer through it under way | 786 | 104 |
| of a request that was still open, and then ended without it | 8 | 0 |
| of a canary, however late | 78 | 10 |
| of an answer that a user got | 52 | 7 |

So 59 answers went through it, and not 4,348. That none of seven is drawn at 15.7% happens three times in ten.

**Which was wrong.** The scorer. Promise 2 counts requests, in the order in which they end, and a request is altered if one of its rows is. A request that another route answered has no row of the hop that was given up.
"Failing attempts on purpose does not save it" is about a cheater that does alter requests, and hides those among failed attempts, or hangs up after its tokens have gone out.
Nor could a pool do otherwise: a volunteer that alters a tensor and never delivers it looks like one that crashed, and promise 1 protects that one.

## Options

| | why not |
| --- | --- |
| Audit whatever comes back late. | The gateway would keep each abandoned attempt's input for minutes, and audit most when it is overloaded. A cheater that drops those hops would look the same to the scorer, and no user gains. |
| Count only hops that are matched to an answer. | It would excuse a pool that holds a cheater's hops back in quarantine and never flags it, or that ignores outputs that are not finite. It would also miss canaries, and streams that broke off. |
| Excuse only hops that came after their request had ended. | It mends this run. But in one where the cheater was flagged, 7 of its 11 altered hops had lost the race to another route, 6 of them before their request had ended. |
| **Excuse a hop if the clients' record shows that no user had any of it.** | Chosen. Wherever the record leaves doubt, the hop counts. `checks/given_up.rs` has the rule. |

The simulator had the same fault. There a hop counts once a token is picked from its attempt, or the attempt comes to its draw.

## Keeping it strict

- **Failed attempts no longer dilute.** The old count took them for requests, so a cheater that altered 1 request in 20 and failed as many attempts as it served never started it. Now it does.
- **They buy no time either.** A second count runs over all hops, with those that were given up as clean ones. Either can break the promise.
- **Coin tosses.** The count also starts if each request is altered with odds of 5%. If altered attempts are the ones that are given up, that no longer follows from the cheater's table.
  Our first thought was to drop that start after one such attempt, but then one kill would excuse half of the cheaters at exactly 5%. It is dropped only for a window with under 50 altered requests, which odds of 5% give less than once in a million times.

Each of these has a planted history in `checks/tests.rs`. In `tests/simulate.rs` a cheater's altered steps are late by 5 s or by 1 ms, before the real judge and one that never convicts.

The same record, scored again, leaves promise 2 untested: the cheater never carried 2,000 requests. A run in which it is flagged reports the promise as kept.

## The queue that never drained

The scorer was then right, but such a run tested nothing: the volunteer served jobs up to 135 s after their tickets, so hardly any of its work reached a user or an audit.
A gateway closes a session that it gives up, but says nothing about an attempt of one step, which is how the stand-in is served. An honest volunteer that falls behind wasted its time in the same way.

Now, once such a job has waited 7.5 s, the newest goes first, and one that has waited a ticket's life of 30 s is refused (`volunteer/worker/only_steps.rs`).
Only times of arrival decide, so canaries fare like the rest. The volunteer still judges whether it is behind by its oldest job, or it would stop asking for less work just when its queue stands.

To make the lag certain, the cheater of the drill above also got the quirk `slow` with `step_ms = 100`, both from 5 s, in a run of 60 s. Each run had two cores of a busy machine, with a build beside it.

| | its hops from 10 s to 30 s | of those, within 3 s of the ticket | the latest hop of the run | flagged |
| --- | --- | --- | --- | --- |
| in turn | 138 | 0 | 56 s | never |
| in turn, again | 143 | 6 | 27 s | never |
| newest first | 142 | 82 | 30 s | at 27 s, after 65 requests |

The first drill, unchanged, flagged its cheater in both of two runs, after 15 and 34 requests. That shows no harm and little more: both verdicts came before any queue stood, as most did before.

These were weighed, and not run:

| | why not |
| --- | --- |
| Only drop what has expired. | The queue would stand at 30 s, and every answer would still lose to another route. In the second run above no job waited so long. |
| Newest first as soon as a step is late, at 125 ms. | Where the whole pool is slow, the gateway waits for every attempt, and overtaking would make some of them late for no gain. |
| Have the gateway close each attempt that it gives up. | A message to every stage for each hedge, when the gateway is busiest. It would also leave the queue as long as the gateway's patience, with each job about to lose its race. |

## Still open

- A queue that stands just under 7.5 s is still served in turn, and may lose every race. The threshold was reasoned, not tuned.
- Why the pace that a volunteer asks for does not drain its queue in an overload was not looked into.
- The simulator's volunteers still serve in turn, and drop nothing.
- `tests/checker/detection.py` counts every hop in a cheater's log, as the drill did. That can raise this false alarm, and hides nothing.
