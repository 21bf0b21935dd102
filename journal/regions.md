# Pipelines that lie in one region, and are mended whole

**The problem.** Pipelines were dealt at random. With five regions 30 ms apart a token crossed 7.2 borders, and the loss of one region broke every pipeline.
Each stream then chose its own stand-ins, so batches never formed again: [at full size](where-the-time-goes.md) a pool stayed at half its speed.
We had [weighed dealing by distance](short-routes.md) and left it, since colluders could meet by seeming far. The way out is that nearness can be proved, and distance cannot.

## The choices

| question | option | what became of it |
| --- | --- | --- |
| Who deals? | The ledger, from gateways' reports | It needs new records and a migration, and cannot mend without a leader, which a lost region may take. Not built. |
| | Gateways, by the order of the ledger's seats | The ledger deals four pipelines every 10 s. By calculation each such deal would change half of all regional pipelines. Not built. |
| | **Gateways, by their shared secret** | Chosen. Nothing stored changes. They tell each other their measurements and loads twice a second, and agree a second later. Until then they only lose some batching. |
| Who gets a seat? | In order of their lots | One who leaves would shift half of a stage. Not built. |
| | **Each takes the free seat that it ranks highest** | One who leaves changes at most 10 of 125 pipelines, in 11 tries. Dealing and mending are the same function. |
| Whose pipelines does a gateway draw? | Its own region's, until they are full | With all users at one gateway, four regions would be idle, which breaks promise 1. |
| | **Its own, as far as they are due the work** | Every pipeline is drawn equally often. The price: a lone user gets a foreign pipeline four times in five, which costs two borders. That has since [changed](fewer-lines.md#lone-requests-stay-at-home) for a cell with users in all regions. |
| How near is near? | **80 ms there and back** | The target's slowest lines take 70 ms. So one with a line of under 10 ms can pass for being in the next region, and then gains what true neighbours do. |
| A single empty seat | Mend nothing, and take stand-ins from a few pipelines in turn | Kept. One lasting stand-in would have twice the load. |

Mending is ported from e2203554. Its `journal/mending-pipelines.md` has what that gains by itself, in virtual time: a volunteer was on 164 routes after a loss, and then on under 3.

**Noticing.** A session asked after twice the median step and waited 0.8 s, which is 1.7 s on home lines. It now asks after 1.25 times, and waits 0.5 s if the others answer promptly, the volunteer never has dawdled, and the gateway's own timer was on time.
That is 1.06 s by calculation. Its gain was not measured by itself.

**Scans.** A lost volunteer with no work from a gateway no longer costs that a look at all attempts, and a retry compares 16 of a stage and not all. One with work still costs that look, about 0.2 ms at 15,000 attempts.

## In virtual time

`hearthmesh-lab simulate`, once each. It has no processors and no batches, and its gateways are told nothing of uplinks.

| | f0800d93 | now |
| --- | --- | --- |
| `scenarios/regions/steady.toml` in one region: median gap | 221 ms | 217 ms |
| as it is, in five | 477 ms | 217 ms |
| `losses.toml` with only its first fault: median gap | 645 ms | 397 ms |
| further attempts, of which some 300 are the dead gateway's users' | 2,991 | 333 |
| the longest pause | 3.2 s | 1.9 s |
| the least share of work, of its due | 0.75 | 0.83 |

## On real processes

`scripts/regions`, three times, on 32 cores of an AMD EPYC with nothing else on them. That was before batches travelled in one frame, and before the present floor and scheduler.
**There are no old figures beside these:** all three runs of c22988c5 overran the 280 s that we had allowed, where these took 270 to 275.

| | the three runs | the goal |
| --- | --- | --- |
| `steady.toml`: median gap | 252, 271, 253 ms | 250: **just missed.** The lab's delays run up to 2 ms over, 16 times a trip. |
| `losses.toml`, of 6,618 requests: failed; `unverified` | 0; 50, 34, 46 | 6; 66 |
| a region is lost: pauses at the median; at p99 | 0.48, 0.49, 0.48 s, which is a usual gap; 1.7, 1.6, 2.1 s | p99 under 5 s |
| a token's cost, 10 to 18 s later, over what it was | 0.77, 0.78, 0.74 | 1 |
| any fifth is lost: pauses at the median; at p99 | 1.8, 2.1, 2.1 s; 2.8, 3.1, 3.0 s | p99 under 5 s |
| a token's cost then | 1.19, 1.28, 1.23: **missed** | 1 |
| `wide.toml`, a region is lost: the longest pause; the replays' roofline | 4.4, 6.6, 5.4 s; 0.6, 1.7, 1.8 s: **missed** | 1.5 times |
| any fifth is lost | 21.4, 21.4, 21.1 s; 11.2, 10.2, 11.0 s: **missed** | 1.5 times |
| of its 208 requests, failed | 4, 5, 4 | 0 |

- **`losses.toml` used 8 of its 20 cores, so this is about 40% of capacity, and not 70%.** Its load was still rising at the first fault, which flatters that cost. The lost gateway's streams began again elsewhere. In both faults together 1,244 to 1,545 streams were replayed, and 83% of the 1,600 that were open at the second would be 1,330. So the region moved few, but they were not counted apart.
- `wide.toml` filled its six cores during the replays, so it does not show what the uplinks alone allow. The roofline also takes all uplinks to work together, where one replay has only its own route's. Its third run failed `one_answer_or_error` and `nobody_stops_the_pool`. We did not trace that.
- **All three runs of `losses.toml` failed `no_false_blame`,** and we had not kept the reports. The simulator passes it. We took it for the scorer's way of counting shares.
  A drill counted a request when it ended, and gives a volunteer that is back 10 s. These answers last 28 s, so for a further 18 s it is due work that it cannot have finished, which leaves it about 0.55 of its due.
  With no regions and the old router, one paused volunteer and answers of 27 s scored 0.31 that way. With short answers and the same two faults, on four busy cores, the check passed, and the 16 who came back were given 1.2 to 1.7 times their due.
  **Bug 3540 was the scorer's.** We ran the scenario at a quarter of its size, with answers of 51 s. All eight volunteers whose power came back at 55 s had a request that was sent at 55.2 s.
  Counted by ends, those that stayed well had 0.40 to 0.50 of their due, and counted by first tokens the least was 0.95. The run had no processors to spare, so a quarter was enough; judged as if it had, it failed as the three did.
  A stream now counts for its first route at its first token, and for those who took over at its end, as before. No limit or allowance changed, and the streams that end after the traffic now count too. The full scenario was not run again.

## Wrong guesses

- Dealing the far into regions by the regions' sizes looked fair. But each then makes its stage one too many, is more often the one left over, and meets its accomplice in the one mixed pipeline: 69 deals in 1,000, where chance is 40. They now take only the seats that every stage has, and it is 30. True neighbours meet in about 200.
- We meant to charge a route for splitting a machine. A stand-in for half of one adds a line whichever half it is, and a bonus for whole machines would give large ones more than their share.

## Not done

- A volunteer still works only for the cell of its invitation ([K73](bugs/bug-k73-a-cell-with-no-gateway.md)), and all uses of one link go to one cell.
- Accomplices who drop out on purpose change who is mended with whom. The secret deals the seats and separations hold, but no attack has tried it.
- A region with one volunteer for each stage has one pipeline, so those are always neighbours unless they are separated.
- A gateway still has only its part of each volunteer's 150 unsettled attempts, though it now gives its own region's nearly all their work. Beyond that it borrows.
- None of this has run on real distances.
