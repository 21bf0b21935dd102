# Simulating a pool at full size

The figures asked for are 10 billion requests and 100,000 cheaters. A drill carries a few hundred requests a second on a core, so it can give neither. The
problem was to go a thousand times faster and still be testing the real thing. [../docs/figures.md](campaign-figures.md) has the results.

## What is real

`dispatch` and `judge` do no I/O, so the simulator (`b7842dd`) drives the very code that gateways and verifiers run, in virtual time. It models only links, disks, Raft
and the time that work takes. A restarted verifier really decodes a snapshot and replays the log, and the pool carries on with that judge. Raft itself is not run and no
classifier is trained, so a simulated run never reports promises 3 and 5 as kept.

Honest volunteers that no fault can hit are passed in one step, so most trips are one event. A request costs 4 to 6 µs in a pool of 4,000, on a busy machine.

## Scores

| option | why, or why not |
| --- | --- |
| really compute every audited hop | Kept, for short runs. The audits' arithmetic alone is over 60 µs a request, which is 170 core-hours for the 100 days. |
| draw drift from a fitted distribution | Not built. It would hold only what we already believe, and a framer's work not at all. |
| draw from pools of 64 real hops, as they are | Every volunteer would get the steady direction of its pool's chance mean, and look like a colluder. |
| **the same, keeping only a mean that is more than chance, and mirroring the rest at random** | Chosen. A push or a framer's work survives; the sampling error does not. |

The same input through the same volunteers draws the same score, as its rounding would repeat; otherwise popular inputs would be harmless, which they are not. Probes are
really computed either way. What pools cannot show is a rare honest hop beyond the bound.

The test `both_kinds_of_scores_agree_with_a_drill` runs one scenario all three ways, with 24 cheaters at the edge and a pair that pushes. At `7f14dd2`:

| | one drill | 2 runs, real scores | 20 runs, pooled scores |
| --- | --- | --- | --- |
| answers | 10,876 | 10,876 | 10,876 |
| share of hops recomputed | 20.0% | 19.4% | 19.3% |
| mean requests to a verdict | 101 | 110 | 110 |
| mean corrupt answers | 4.6 | 5.6 | 5.5 |
| requests to a verdict by direction | 374 | 513 | 485 |

Its drill needs its cores. Run in the idle class on a machine four times oversubscribed, it answered only 10,085, and the test failed.

## What the full runs found

**An escort starved an honest volunteer** (mended in `97b2a3a`). An escort takes the seat before its suspect, and the volunteer that it displaces is owed those turns in nearby
pipelines. With only one pipeline nearby, that took *all* of its holder's work: 0.8% of its due, while the case lasted. The colluders' campaign reported it 271 times in 1,000 pools of two
pipelines. The test of escorts had used five. Now a holder gives way only to one that has waited longer.

That first mend left 19 reports in 100 pools. A suspect never gave way, so that it keeps its rate, and once seats are dealt again the only pipeline nearby can be the other
colluder's. Now a suspect gives way too, to one that has waited a whole round longer. The price is paid by the hardest pair, in those same pools: 92% were flagged in time before, and 83% are now. We took that, since promise 1 has no exceptions and that corner was missed already.

**A second could clear a hop that was withheld** (mended in `d8a3c6a`). With second opinions, 58 of 10,000 cheaters were not flagged within 2,000 requests, against none of 100,000
without. None was a miss, since each had fallen below 5%. We took it that a cheater failed to open a bad hop, its neighbours showed the tensors, and an accomplice cleared them. That gives
no hit, only an escrow that the cheater can see and wait out. Now a trusted machine recomputes every hop that its own volunteer fails to open, and none of the 10,000 is late.

## Speed

Settling in two orders (`56fd797`) gave each volunteer a second queue at each gateway, and reading them became a fifth of the simulator's time, in cache misses. A queue's length mostly
answers the question alone (`db7b7c1`); that part is now 2%. The rest of the profile is flat. We had reckoned on 10 core-hours for the 100 days, and they took 15.
