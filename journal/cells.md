# Cells, and limits that do not shrink

A **cell** is some gateways and auditors, one settlement clock, and the volunteers who work for them alone. Cells share only the ledger. Inside a cell, the clock deals out each limit by load.

Figures are from the simulator, on the stand-in with pooled scores, unless they say otherwise. Times are from a machine that other work kept busy.

## The problem

Every gateway could use every volunteer. Reading the code showed what follows from that, and the simulator confirmed the first two.

- Each limit on a volunteer was divided by the number of gateways, busy or not: its 150 unsettled attempts, its KV caches, its pace and uplink, and the auditors' memory.
- The leader merged all gateways' marks for each report, and a small quota made every gateway report at the quickest pace.
- Each volunteer dialled every gateway and auditor. That would be 5.1 million links for 40,000 volunteers and 64 of each.
- A gateway that lacked one volunteer's link had it unseated, and every other gateway then enrolled it again.
- Each change of the register sent all of it to every auditor, which would be about 6 MB at 40,000.

## The shape

| option | what became of it |
| --- | --- |
| No cells, with every limit dealt out | Links stay gateways times volunteers. Not built. |
| Cells of five gateways at most | Five came from the limit on unsettled turns, which the clock [already deals out](moving-turns.md). The operator now picks the size. |
| One address, with requests handed to a home cell | With 10 cells, nine streams in ten would depend on two gateways. Not built. |
| Gateways that keep to their own pipelines inside a cell | Wanted so that a batch's signature serves many of one gateway's tokens. But a gateway would have a sixteenth of the room where it needs all. Small cells give the same with no second mechanism. |
| **Cells of any size, each with its own address** | Chosen. At 40,000 in 16 cells there are 320,000 links. |

Promise 2 counts for each volunteer, so its proof holds if only one clock's gateways can ever give that volunteer work. That decided who says where a volunteer belongs.

| who names the cell | why not |
| --- | --- |
| The gateway that it dials | A cheater would pick its cell, and could move while attempts are unsettled. The roster, the binding and the volunteer's folder would each need a new field, and a restore could lose it. |
| The ledger, moving volunteers to where they are needed | Each move needs a drain and a fence between two clocks. It would balance load, which is still missing. |
| **The invitation** | Chosen. The operator signs it, every role already sees it, and it outlasts a restore. |

No stored type changed its shape. The cell is in bits of an invitation's index, and of a seat's number, that format 1 left at zero. A link's secret went from 47 bits to 41 for that.

## Limits inside a cell

Each of *G* gateways has a floor of 1 / (2(*G* − 1)) of every limit, and the leader deals out the rest by load. So one gateway can have about half, whatever *G* is, and with one or two nothing changes.
A quota that is given up goes to another only once its attempts have settled. Room in KV caches needs no such care, so the living take all of a dead gateway's.

| change | before | after |
| --- | --- | --- |
| Dealing by load: requests answered by the last of 16 gateways, on 4 pipelines at 300 a second | 2,618 of 6,001 | all |
| Rounding shares together: KV caches usable of a volunteer's 24, among 16 gateways (calculated) | 16 | 24 |
| Marks merged four times a round, and no haste below 6 unsettled attempts: seconds in the clock and in sorting, for 64 gateways in one cell and 120 s at 1,200 a second, three runs each | 0.64 to 0.66 | 0.09 to 0.11 |
| The same with 16 gateways | 0.04 to 0.07 | 0.04 to 0.05 |
| Sending the register's changes: bytes to an auditor for a newcomer, at 40,000 (calculated) | 6 MB | under 400 |

The two changes of the third row were not measured apart. At 16 gateways they gain nothing, and each reports 4 times a second. At 64 in one cell each still reports 8 times, with a quota of 2: use cells there.

On real processes, a volunteer that could not dial one of two gateways kept its seat for all 100 s, and a dead one lost it after 59 s, against 89 before. Polling did not catch the old program unseating the first either: the other gateway enrols it again at once.

**Wrong guesses.**

- Each gateway first got a fixed idle load, to steady a quiet cell. That is itself a limit that shrinks: a busy gateway among 16 got 41 of the 150. The idle load is now the cell's.
- Sixteen full gateways had room for only 132 to 140 attempts, and we blamed quotas that kept changing hands. The cause was the merged marks: being a quarter of a round old, they cost half the gateways a fourth round of reports to settle. That is the price from eight gateways on.
  Loads within a fifth of the highest still count alike, so that shares stand still. That was not shown to gain anything.
- The judge looks at every open record in each batch, which seemed to grow with gateways times volunteers. The table below shows that it hardly does.

## Ten times the pool

`hearthmesh-lab simulate scenarios/cells/4000.toml`, with secret seeds 1 to 3, and `40000.toml` once, with 1. Each is 1,000 s with 40 cheaters, churn, and the loss in turn of the leader, a gateway, an auditor, a tenth of the volunteers and the majority.

| | 4,000: one cell, 8 gateways, 1,200 a second | 40,000: 16 cells, 64 gateways, 12,000 a second | ratio |
| --- | --- | --- | --- |
| requests answered | all 1,198,692 | all 11,999,486 | |
| unverified, the outage included | 1.0 to 1.1% | 1.1% | |
| cheaters flagged, and the longest that took | 40, in 431 to 743 requests | 40, in 538 | |
| honest flagged | 0 | 0 | |
| hops recomputed, for each request | 1.390 to 1.395 | 1.389 | **1.00** |
| progress reports | 0.028 | 0.023 | 0.82 |
| batches | 0.0071 | 0.0057 | 0.80 |
| roster changes sent | 0.14 | 1.09 | **7.9** |
| µs in the judge, by `perf` | 7.6 to 8.2 | 8.8 | 1.1 |
| µs in the dispatchers | 20 to 25 | 36 | **1.6** |

Every promise that the simulator tests was kept. It does not test 3 and 5, and runs no Raft, intake or table of answers.

Recomputing does not grow. Two small parts do, by 14 µs in all, where a real gateway and auditor spend [over 250](growth.md) on a request even of the stand-in.
Every gateway follows the whole roster, which is some 200 changes a second for each, and 0.1% of the run's time.
The dispatchers' excess is all in one look-up of a hash table. We take that for 64 gateways sharing one processor's cache, since 64 gateways on 4,000 volunteers show it too, but did not prove it.

## Thirty days

`scenarios/cells/30-days.toml`, with seed 1, has 4,000 honest volunteers in coarse classes, each of which leaves once a day on average. The load is **12 requests a second,** a hundredth of the target's; the full load would take about two days of one core.
All 31.1 million requests were answered. Of 123,491 volunteers and 43 million checked hops, none was hit, quarantined or flagged. It ran before the last changes to shares.
The least share of work was 0.507 of its due, where 0.5 is promised; we did not look into why. [Longer runs at full load](hundred-days.md), with framers, were made before cells.

## A verifier's disk

`scenarios/cells/steady-ledger.toml` was drilled once on real processes: two cells at 300 requests a second for 12 minutes, with a retention window of 120 s. All 215,894 requests were answered and audited.

| after | 30 s | 90 s | 180 s | 360 s | 720 s |
| --- | --- | --- | --- | --- | --- |
| the largest of three databases, KiB | 840 | 2,376 | 3,272 | 3,272 | 3,272 |

The last five snapshots had 32 to 34 kB each, so no growth hides in the file's free pages. The run had no churn; the register keeps each invitation for good.

## Left to do

- The leader was not tried with 64 real gateways. That matters, since each draw is now committed: in the drill above three verifiers used 0.9 ms for each request.
- Nothing balances load or volunteers between cells, and a cell whose gateways are all down leaves its volunteers idle.
- A gateway should be sent only its own cell's seats. Gateways that catch up from each other in an outage would then have to keep to their cell.
- Each newcomer makes every trusted node copy the register in memory. Finding the uses of a link reads all of it, and a machine that joined by a link causes that every 4 s.
- Short canaries' prompts are still divided among all gateways of the pool, so that none is ever sent twice.
