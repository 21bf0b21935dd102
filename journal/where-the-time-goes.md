# Where the time goes at full size

**The question for the second run.** Since the first, the pool has a scheduler, a new floor, regional pipelines and convoys, and none has met a network, unequal hosts or 4,000 volunteers.
Does it now hold 240,000 tokens a second and bear the loss of a region, and if not, what gives way first? One cell is the smallest pool that has a gateway in each region at full load, so it goes first.

**The question that needed separate machines.** With 4,000 volunteers and 1,200 requests a second, are the machines computing, sending or waiting, and which are last?
One machine of 32 cores holds a thirtieth of that load, and has no slow hosts and no network.

**They are busy, at five to six times the least that a token could cost, and a full pool then throws two fifths of its work away.** Half of all requests failed. The tail is a result of that, and no problem of its own.

## The run

One run of `scenarios/whole-load.toml` on the nodes of f0800d93, with 16 gateways, 360 s of traffic, and the leader's region frozen from 300 to 330 s and then restarted. The lab had its mended balancer.
There were 101 virtual machines with 690 cores of AMD EPYC: 60 of 8 cores for volunteers, 16 of 6 for gateways, 8 of 4 for auditors, 5 of 2 for verifiers and 12 of 6 for users.
Every hop crossed their network, which is a tunnel that uses their own cores. Other guests took 1 to 34% of a machine's time. The model is the tiny one, so this measures all but a real model's arithmetic.

`scripts/growth` ran it, and `scripts/time-split` read each machine's counters every 2 s and made the figures. *Full* is the stretch from 140 to 295 s.

## The table

| | measured | the limit | how the limit is counted |
| --- | --- | --- | --- |
| **The whole job,** 431,495 requests | **624 s, and 49% failed** | about 480 s, and none | The last request is due at 360 s, and a long answer is 300 trips. |
| tokens a second, when full | 172,000 made, and **100,000 in answers that were finished** | 240,000 offered; these cores could do 1,700,000 | the cores over the next two rows |
| a token at a gateway | 291 µs | 50 µs | Calculated, for frames of 27 rows: signatures 11, hashes 8, the head 7, I/O 16, logic 8. |
| a token at one volunteer | 172 µs | 34 µs | Likewise: the model 20, signatures 4, hashes 4, I/O 3, logic 3. |
| **One request** that was answered when full | **median; slowest 1%** | | |
| first token | 0.76 s; **26 s** | 0.40 s | A trip crosses eight lines of 25 ms twice. |
| mean gap | 0.62 s; 1.01 s | 0.40 s | the same |
| longest pause | 1.7 s; **28 s** | 0.40 s | Users give up at 30 s. |
| whole answer | 125 s; 209 s | 79 s; 120 s | 197 and 300 trips |
| longest pause, if it lived through the loss | 10 s; 30 s | about 1 s | a trip to notice, and one to replay |
| **Phases** | **half; 90%; the last** | | |
| gateways that have all of their cell's volunteers, from the founding | 6; 7; 7 s | | Read every 3 s. |
| open requests that have ended, from the last one's arrival | 62; 119; **264 s** | 40; 75; 120 s | What is left of each answer, at 0.40 s a token. |
| gateways that have ended their last answer, likewise | 191; 252; 264 s | about 120 s | the same |
| gateways whose audits have drained, from their last answer | 1.6; 3.3; 3.4 s | | Read every 3 s. |
| **Machines' time,** when full | **computing; sending; disk; stolen; idle** | | **threads that wait for a core** |
| gateways | 45%; 23%; 0.1%; 8%; 24% | | 2.5 on each machine |
| volunteers | 40%; 22%; 0%; 8%; 31% | | 9.1, and 42 on the worst |
| auditors | 25%; 11%; 0%; 5%; 60% | | 1.0 |
| verifiers | 16%; 17%; 1.6%; 9%; 56% | | 0.1 |
| users | 6%; 19%; 0%; 8%; 68% | | 0.2 |

*Computing* is the nodes' time in user mode. *Sending* is all other busy time: the kernel, the tunnel, and the machines' own agents. No machine's link was near full: volunteers' machines sent 220 Mbit/s each, and gateways' 64.

## What they wait for

- **A token waits for the lines.** They are 0.40 s of a gap of 0.62. The rest is queues, mostly for the cores of the volunteers' machines, if their waiting threads are a guide. Disks and the ledger hold nothing up.
- **Gateways stop at three quarters of a machine.** All 16 were 20 to 28% idle, whether 1% or 30% of their time was stolen and whether 5% or 77% of their requests failed. So something within a gateway is serial. This run did not profile which.
- **Requests wait to be admitted, and are not told.** Every one of the 211,850 failures was 30 s of silence. Gateways did refuse 510 tries a second, but a user then tries the next gateway, and waits there.
- **Answers that have begun starve.** By their own counters gateways made 172,000 tokens a second, while finished answers fell from 136,000 at 90 s to 80,000 at 290 s. The busiest user lost 83% of its requests, half of them after more than 37 s, so in mid-answer. Users beyond the busiest thousand lost 11%.

## Why the last ones were last

| who | why |
| --- | --- |
| The gateways that failed most | **Slower machines, in part.** The four that lost over a tenth of their time failed 70 to 77% of their requests. But of those that lost 4%, two failed 75% and one 9%, so that is not all. |
| The last tenth of the open requests | **Waiting, and more work.** They came late, waited 25 s for a first token at the median, and were long: 231 tokens against 195. Their gaps were no worse. |
| The very last three | **A fault.** They were open at the loss, and their last tries began 170 to 200 s after it. |
| Volunteers' machines | **Slower hosts.** The four that lost a quarter of their time or more had 27 to 42 threads waiting, against 6 at the median. A route crosses eight machines, so two in five meet one of those. |

No answer that was compared was wrong. All 20 cheaters were flagged, within 353 requests, and nobody honest was. One honest volunteer of the lost region was published as stopped.

## What to do, in order

1. **Admit only what can be finished, and give each stream its own turns.** That alone should turn 100,000 useful tokens a second into up to 172,000, and silences into refusals.
2. **Give each machine less to do.** At today's costs the load needs 70 of the gateways' 96 cores, of which the tunnel and other guests take 26, and 330 of the volunteers' 480. At twice the limit it would need 24 and 130.
3. **Keep a pipeline in one region, and mend it whole.** The loss of a fifth paused nearly every stream, and halved what was finished for 20 s.
4. **Give slow machines less work.** That is the tail, and it comes last.

We had expected 16 gateways to carry more than [eight had](the-whole-load.md). Their best was the same, about 135,000, and from there a full pool does not level off, but goes on getting worse.
