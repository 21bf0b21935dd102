# Auditors compute displaced answers

## The problem

[The floor](the-floor.md) was set by a reference on a few threads of the gateway. So every gateway held the whole model, a pool was at most half as fast as one of its cores, and fifty users went a third as fast as one, since their
displaced answers would have to share two threads. Its probes alone took 0.45 of a core on an idle gateway of the 1.7B. No 70B could be served so.

## What was built

| choice | the other way | why |
| --- | --- | --- |
| The gateway sends token ids and gets the last row back. It keeps the head and the sampler. | The auditor writes the whole answer. | Grammars, stop strings and seeds stay in one place. It costs a trip for each token, which the floor counts. |
| **Two paces,** one for prompts and one for tokens. | One, as before. | A prompt fills a device alone, while a batch gives some twenty answers a token for the price of one. With one pace, open streams slowed prompts, and each other. |
| If an auditor fails, the canary ends, and volunteers finish the user's answer in a new session. | Replay it at another auditor. | One path serves for a dead, a slow and a last auditor, and the gateway keeps no rows for it. A replay would be a pause that only canaries have. |
| One call four times a second says which caches to keep, and brings back the auditor's speed and what it has evicted. | A message for each. | A gateway that dies or restarts leaks nothing, and the call's own time is the trip. No coin moves it. |
| Each auditor times itself, for all gateways. | Each gateway probes each auditor. | That work would grow with the product of their numbers, and could not keep other gateways' displaced steps out of a probe. |
| **Right of way** (`batching/right_of_way.rs`). While steps with deadlines are about, other batches go one at a time and rest three times their length. | Deadlines within each stage's scheduler alone. | The stages share a device, so a token would meet an audit's batch of 256 rows at each of eight. That was reasoned, and not measured. |
| Steps carry a sequence number. | None. | A step that was given up at a hang-up could arrive after the next turn's first, and put wrong rows under a user's answer. |
| A prompt is made up for every session, and thrown away unless it is a canary. | All wait 20 ms. | That wait was 40% of a trip over eight links of 5 ms. Only prompts of up to 16 tokens still wait, for the disk. |

The stand-in's gateway still computes its own, since promise 5 excuses only a language pool while it has no auditor. It now does so while the canary is out, which narrows [531](bugs/bug-531-stand-in-held-too-briefly.md) and does not end it.

## Every drill, in order

The tiny model in W8, 30% of canaries, bursts, later turns and hang-ups, and no delay on the links (`short-turns.toml`). Each was fixed at 400 s and 35,850 requests, and scored some 8,000 canaries. The machine had a load of 25 to 105 on 32 cores,
so the times compare only roughly. The score is the highest of those that decide.

| programs | score | late | first token, p50 and p99, ms | ruling |
| --- | --- | --- | --- | --- |
| 1. As first written | 0.513 (0.505 to 0.521) | 1 | a mean answer took 3.1 s | too few to tell, and **2,775 requests hung** |
| 2. Sessions stop counting once their prompt is due; the margin is 5 ms and not 20; no wait before leaving | **0.555** (0.548 to 0.562) | 39 | 333, 1,161 | **broken** |
| 3. The displaced answer begins 2 ms after the canary has left | 0.505 (0.498 to 0.513) | 13 | 156, 451 | kept |
| 4. The lower floor below, while auditors die, freeze and stall (`short-auditors.toml`) | 0.520 (0.513 to 0.527) | 345 | 111, 428 | too few to tell |
| 5. The same, with the two changes for failures below | 0.517 (0.509 to 0.524) | 317 | 73, 253 | too few to tell |
| 6. The same, and the red team leaves out what came while no auditor was up | 0.516 (0.509 to 0.523) | 225 | 77, 263 | too few to tell |
| 7. The same, with a margin of 12.5 ms | 0.505 (0.498 to 0.512) | 37 | 87, 213 | kept |
| 8. Those programs with no faults | 0.505 (0.497 to 0.512) | 9 | 86, 189 | kept |

**Run 1** fed on itself. A session counted as a prompt during its margin too, so a longer margin meant a larger crowd, a slower clock, and a longer stay.

**Run 2 leaked 100 µs.** The first guess was late canaries, but they were 0.4%. One feature at a time, in a run of 70 s that kept its taps, the time from a ticket to its arrival at stage 1 scored 0.567: 1,482 µs at the median against 1,367.
The task that calls the auditor ran on the gateway's one thread just ahead of the one that writes to the link. The old wait of 20 ms had hidden that by accident.

**Run 4** seemed to have two causes, by reading. A frozen auditor stays ready for 1.5 s and went on getting half of all new answers, so now an auditor with overdue steps is passed over. And every displaced conversation of a failed auditor began anew.
Now a failure makes *all* parked turns count their whole prompt once, real ones too, so the displaced can be computed again under that floor. That gained little. Run 5's taps then pointed at the requests that came while no auditor was up, which have no canaries. Promise 5 leaves those out,
and the red team now does too. That gained little either. The plain cause was the lower floor: even with no fault, 1.9% of canaries were late on a busy machine. The margin, which is doubled like all else, gives a displaced answer its head start, and 15 ms more of it ended five sixths of those.

## How low the floor may be

With the pace's old rule, twice what probes take, a prompt of 2,000 tokens waited 5 to 9 times as long as its arithmetic took. On one machine the probes meet the volunteers' work, and the doubling came on top of that. The allowance is now twice the *best* time or 1.25 times the present one,
whichever is more, and it forgets twice as fast. An auditor also times itself again in its first eight probes: timed once, while all nodes loaded their weights, it had held a first answer for 3 s a token. [rivals.md](../docs/capacity.md) has the result.

On links of 5 ms the goal was first tokens and gaps within 5% of a pool with no canaries. **Only the median gap meets it.** This is `cost.toml`, the 135M in eight stages on four cores, in turn, with the margin still at 5 ms. Each cell has p50 and p99, in ms.

| pair | first token | with no canaries | gap | with no canaries |
| --- | --- | --- | --- | --- |
| 1, whose first run met a build | 470, 1,945 | 216, 461 | 151, 396 | 136, 278 |
| 2 | 290, 1,084 | 211, 438 | 138, 286 | 132, 254 |
| 3, likewise | 498, 2,002 | 220, 463 | 146, 369 | 140, 277 |

A route computes a prompt's chunks on eight machines at once, and the floor allows one auditor twice its time. So first tokens are free only where an auditor is many times as fast as a volunteer, or the links are slow.

## Bursts

Both answers are built. By default first tokens wait, on the pace of prompts. With `--draw-in-bursts`, a first turn that would meet a crowd keeps no floor, and if the coin picks it, it goes as itself and is certain to be drawn.

| one run of 150 s each, with the margin at 5 ms | first token, p50 and p99, ms | canaries | score |
| --- | --- | --- | --- |
| first tokens wait | 81, 272 | 30.6% | 0.505 (0.494 to 0.517) |
| `--draw-in-bursts` | 68, 169 | 20.9% | **0.631** (0.620 to 0.643) |

The second is faster and breaks promise 5, so the first is the default.

## What is left

- **The floor is twice an auditor's time, so it binds wherever a route is no slower than that.** A way out that was only thought through: let *every* session run on with dummy steps until the reference could have finished it, and hold back only the last token.
  Then no first token and no gap waits, at the cost of volunteers' rows. Audits and later turns would have to know of those rows.
- The displaced answer could be drafted too. On slow links with drafts, the floor is what limits a stream.
- Each gateway counts on two prompts at once, however many gateways share the auditors, and the floor follows the slowest auditor. Counting a session takes time in proportion to the users. Cells have to mend these.
- Users who keep displaced answers open can still make another's canary late ([532](../README.md#known-issues)).
