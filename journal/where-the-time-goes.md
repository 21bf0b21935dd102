# Where the time goes at full size

**The question for the third round of runs.** Auditors gave way because their audits rested beside displaced answers, which one machine shows and which is mended.
Does a cell now keep up once its answers end, on real machines with stolen time, and what gives way next? One cell answers that. Only the whole pool can show whether it holds 240,000 tokens a second and bears the loss of the leader's region, a random fifth, and real-sized chat.

**The question for the second run.** Since the first, the pool has a scheduler, a new floor, regional pipelines and convoys, and none has met a network, unequal hosts or 4,000 volunteers.
Does it now hold 240,000 tokens a second and bear the loss of a region, and if not, what gives way first? One cell is the smallest pool that has a gateway in each region at full load, so it goes first.

**The question that needed separate machines.** With 4,000 volunteers and 1,200 requests a second, are the machines computing, sending or waiting, and which are last?
One machine of 32 cores holds a thirtieth of that load, and has no slow hosts and no network.

**The target is still missed, though one cell carried its part and bore the loss of a region.** The whole pool finished 222,000 tokens a second, where it had finished 100,000 and then 191,000. 2.3% of requests failed, where 49% and 16.5% had, and 0.3% were `unverified`.
Auditors no longer give way. A gateway whose host takes half of its time does, and so does admission's window of prompts. Real-sized chat and the loss of a random fifth both miss by far.

## The third round

### Why auditors left their cores idle

Displaced answers have [the right of way](auditors-compute-displaced-answers.md): while their steps are about, an audit's batches go one at a time, and each rests for three times its length. That took a batch to fill the device, and the steps to come now and then.
At full size an auditor gets 600 such tokens a second, so the rule always held. A token of the tiny model needs one core, so audits had a quarter of the time and one batch at once, while the other cores slept.
We had suspected a window of audits across the regions' links, a full thread and fetches. It was none of those, and reading the engine found it.

7184dbf7 lets audits keep all cores but one if no product of a token is worth sharing among threads. Larger models and GPUs behave as before: their tokens do fill the device, and no such auditor has been run at this load.
`beside_displaced tiny RATE`, an example of the auditor's crate, has four threads audit sessions of 250 rows. Old and new ran in turn on one virtual machine of four cores, which was slower the third time. The old libraries came from another build.

| | 7847f772 | 7184dbf7 |
| --- | --- | --- |
| audits a second, alone | 156; 219; 110 | 221; 214; 84 |
| beside up to 600 displaced tokens a second. The load needs about 38 | **33; 49; 17** | 193; 131; 69 |
| such a token, at the median | 0.6; 0.5; 0.8 ms | **7; 10; 17 ms** |

So the price is that a token meets audits' batches, when those fill every core. The example sends one token at a time, so the new code got fewer of them.
ca99e36e then made admission count held-up audits as an overload while any of them end. Auditors kept up in all runs below, so only its test in virtual time shows that.

### The runs

These and the two in [a later section](#chat-and-a-random-fifth) are all that we made, once each, in the ordinary release profile. The machines, the model and the tunnel were as [before](#the-first-run).

| | one cell | the whole pool | the whole pool again |
| --- | --- | --- | --- |
| scenario | `whole-load-one-cell.toml` | `whole-load.toml` | the same |
| code | 7847f772 with 7184dbf7 and c6080031 | the same | 8269947a |
| cores: volunteers; gateways; auditors; verifiers; users | 120; 30; 8; 10; 12 | 480; 120; 32; 10; 56 | the same |
| time stolen: volunteers'; gateways'; the worst gateway's | 8; 6% | 14; 15; 60% | 9; 7; 68% |
| tokens a second in finished answers, from 140 s to the loss, of those offered | 58,000 of 60,000, up to 220 s | **201,000** of 240,000 | **222,000** of 240,000 |
| requests that got no answer | 0 of 98,647 | **8.7%** of 551,951 | **2.3%** |
| with those that one gateway refused and another answered; the goal is 0.1% | 0.025% | **19.9%** | **6.3%** |
| no answer, of those due in the minute after the loss | 0 | 19% | 4.3% |
| `unverified` in the end; the goal is 1% | 0.21% | 0.67% | 0.28% |
| audits' lag at the median gateway | about 1 s | the same | the same |
| first token; mean gap, at the median when full | 0.51; 0.49 s | 0.59; 0.57 s | 0.54; 0.52 s |
| other gateways' streams that moved at the loss; the goal is 25% | not read | 18% | 10% |
| their pauses: median; p99, whose goal is 5 s | 0.7; 2.1 s | 1.4; **12.3 s** | 1.0; **13.8 s** |
| a finished token at a gateway; at a volunteer | 181; 96 µs | 234; 118 µs | 209; 108 µs |
| cores used: gateways; auditors; verifiers | 10.4; 2.4; 0.3 | 47; 9.8; 0.8 | 46; 10.4; 0.7 |
| the most memory of a gateway; of an auditor | 1.3; 1.7 GiB | 2.0; 1.8 GiB | 1.4; 1.7 GiB |
| wrong answers, of those compared | 0 of 97,338 | 0 of 495,686 | 0 of 531,039 |
| cheaters flagged; the most requests that one took; honest ones flagged | 5 of 5; 245; 0 | 20 of 20; 952; 0 | 20 of 20; 527; 0 |
| checks that failed | `no_false_blame` | that, and `stays_audited` | `tainted_receipts`, `evidence_stands_alone` |

- **The last run does not compare cleanly with the others.** Its users send no third copies (see below), its hosts were better, and volunteers had 80 machines of 6 cores for 60 of 8.
  We also gave its gateways the 20 of 100 machines that did most in 8 s of spinning. That did not help: the two that fell ill were among them.
- In the last run four look-ups of receipts took over 2.5 s, and one gateway answered a request for evidence with a 503. Those are its two failed checks. No label was wrong, and the other 19 verdicts' evidence stood. We did not trace either.
- `stays_audited` failed for 627 of 394,435 answers. We did not trace them, but two gateways kept losing sight of their verifiers and auditors.
- The users' machines now look up 20,000 honest receipts in all, where each did so many. Suspects' are still all looked up.

### What gives way now

1. **A gateway whose host takes about half of its time does not slow down, but collapses.** Each whole run had two, with 75% and 95% of all unanswered requests. With 35% stolen a gateway sent three quarters of its usual bytes, and with 50% from a half to a twentieth.
   The worst replayed 26,000 streams, ten times as many as others, and kept dropping its auditors. We take it that it holds its own lateness against its volunteers, and did not show that.
   Some tokens still flow, so users stay with it until they have heard nothing for 30 s. It has the fewest open requests, so the balancer sends it more. In the last run the other 18 gateways left no request unanswered before the loss, and 634 after it.
2. **The lost gateways' 24,000 streams begin again within seconds.** The others refuse about 130 requests a second for 45 s, mostly for the window of prompts, and mostly to the busiest users. One cell, on better hosts, refused nobody.
3. **Slow hosts lengthen the gap,** since a route crosses eight. It is 0.52 s where the lines take 0.41, so streams pile up and the rate only nears what is offered.

### The lab's own faults

An independent reader checked the three mends, and narrowed the second to the gateway's own cell.

- **It said that 179 volunteers of one cell's lost region had starved, before the loss.** Their gateway's streams broke off and were answered elsewhere, and the record kept only the last route. Broken streams' receipts are now looked up, and count for whom they name.
  That record was too large to bring back, so it was not judged again. The next whole run had the same scorer, and its ill gateways' failed requests still count for nobody. The last run kept the promise.
- **It took an answer that volunteers had finished for a lost auditor to be garbled.** Those are all 25 of the one cell's failures. It is now a failure only if no auditor of that cell was hit.
- **Its users sent a third copy of each request at a frozen gateway,** when that was killed, though the second was streaming. In the first whole run that was some 25,000 more sessions, and refusals rose tenfold at that moment.
  A small drill had 348 broken streams before the mend, and 166 after it, with one at most for a request. It has no test in the suite.

A record is now saved as the traffic ends, with every node's metrics for each second, and the pool's machines can go before the answers are checked.

### Chat, and a random fifth

Both ran once, on 8269947a, and **both miss by far.** No answer was wrong, all cheaters were flagged, and nobody else was.

| | `whole-load-chat.toml` | `whole-load-fifth.toml`, which is one cell |
| --- | --- | --- |
| cores: volunteers; gateways; auditors; verifiers; users | 320; 80; 48; 10; 112 | 88; 20; 6; 5; 9 |
| idle before the end or the loss: volunteers; gateways; auditors | 45; 58; 61% | 24; 28; 64% |
| requests that got no answer | **0.6%** of 89,987 | **31%** of 77,783 |
| with those that one gateway refused and another answered | **51%** | **34%** |
| `unverified` | none | **1.3%** |
| first token: median; p99 | 3.2; 27 s | 0.55; 0.94 s before the loss |
| pauses at the loss: median; p99 | | **12; 29 s,** of the streams that lived |
| checks that failed | none | `no_false_blame`, `stays_audited` |

**Chat never reached 300 requests a second.** A later turn waits for the answer before it, which takes five times as long as the scenario's reader allows. So about 240 a second ended at best, and the last came 756 s after the traffic's end.
Nearly all refusals were for the window of prompts, with half of every machine idle. At 225 s seven gateways had refused 4,000 to 8,000 tries each, and all had a floor of K over 20. The other 13 had refused none, and all but one had K of 10 or less.
By the code, a prompt holds its rows until its first token, which the floor delays, while the window allows only a trip and 0.7 s. So a high floor shuts it. We did not show that by a change.
The balancer takes no notice of conversations or cells, and only 25% of prompts' tokens were reused.

**The fifth** had smaller machines than the first cell, so that both runs fitted in 700 cores. They were three quarters busy or stolen, which is about the 70% that the goal names, but finished only 42,000 tokens a second of 60,000.
The loss moved 80% of the streams. Volunteers' machines were then 98% busy, with 85 threads waiting on each, and 37,000 streams made 192,000 replays. So late replays are themselves taken for losses, we think, and that feeds itself.
Two gateways then collapsed as above, with only a quarter to a third of their time stolen. `no_false_blame` failed for stretches before the loss, very likely because a third of the requests failed and count for nobody.

### What to do next

1. Have a gateway tell its own lateness, and the whole pool's, from a volunteer's, and pace its replays. That is both the ill gateways and the fifth.
2. Leave the floor's wait out of the window of prompts.
3. Give slow machines less work.

### On one machine

Once each, on 8269947a and five cores of a very busy machine.

| | measured | the goal |
| --- | --- | --- |
| `regions/steady.toml`: median gap | 248 ms | 250 ms; three earlier runs had 252 to 271 |
| `agents.toml`: prompt tokens reused | **94.5%** | 95% |
| its median first token, over the lines' 0.43 s | 1.49 | 1.5 |
| its least share of work; its failures, of 452 | 0.502; 0 | 0.5; 0 |

`regions/losses.toml` and `wide.toml` need the whole machine, and were not run again. Nor was the rate doubled, since the target is not met.

## The second run

One run of `scenarios/whole-load.toml` on the code of 6950fdba, in the ordinary release profile: 460 s of traffic, and the leader's region frozen from 400 to 430 s and then restarted. *Full* is the stretch from 140 to 395 s.
There were 107 virtual machines with 698 cores of AMD EPYC: 60 of 8 cores for volunteers, 20 of 6 for gateways, 8 of 4 for auditors, 5 of 2 for verifiers and 14 of 4 for users. The model, the tunnel and the tools were those of [the first](#the-first-run).
The two compare only roughly. This one has 20 gateways for 16, regions that are 30 ms apart, and worse hosts: other guests took 1 to 65% of a machine's time.

**Part of its record is lost.** Checking took longer than we had the machines for, and we released them before we saw that the users' records had not been copied.
So the parts were never judged together, and detection within its bound, tainted receipts and the pauses of single streams are **not checked**.
Figures with a † come from the report of one users' machine, which sent every 14th request (39,425). The others come from all machines' counters, the gateways' metrics and the users' logs.

| | first run, f0800d93 | second run, 6950fdba | the limit, counted as in the first |
| --- | --- | --- | --- |
| **The whole job** | 431,495 requests in 624 s | 552,000 in about 785 s | 480 s, and 585 s |
| failed | 49% | **16.5%**†; 9% of those that ended before the loss | none; the goal is 0.1% |
| answers that were `unverified` in the end | 0.3% | **25%**†; 26% by the gateways' count when full | none; the goal is 1% |
| tokens a second, when full | 172,000 | **211,000,** between 181,000 and 227,000 | 240,000 offered |
| those in answers that were finished | 100,000 | **191,000**† | the same |
| a token at a gateway | 291 µs | 240 µs | 50 µs |
| a token at one volunteer | 172 µs | 127 µs | 34 µs |
| **One request:** median; slowest 1% | answered when full | all that were sent | |
| first token | 0.76 s; 26 s | 0.90 s†; lost | 0.42 s |
| gap | 0.62 s; 1.01 s (a request's mean) | 0.57 s; 2.3 s† (single gaps) | 0.42 s |
| whole answer | 125 s; 209 s | 136 s†, with failures as endless; lost | 83 s; 126 s |
| **The loss of a region** | | | |
| longest pause of a stream | 10 s; 30 s | lost. In the worst second 1% of gaps were over 15 s† | about 1 s; the goal is 5 s |
| tokens a second | halved for 20 s | 108,000 at first, 165,000 after 30 s, 198,000 after 50 s | four fifths of the cores are left |
| failed, of those due in the next 60 s | not counted | 42%† | |
| a token at a gateway and a volunteer, 10 to 30 s later | not counted | 1.17 and 1.14 times as dear | 1 |
| **Phases:** half; 90%; the last | | | |
| gateways that have all of their cell's volunteers | 6; 7; 7 s | 8; 10; 10 s | |
| open requests that have ended, from the last one's arrival | 62; 119; 264 s | 80; 140; about 325 s | 42; 79; 126 s |
| gateways that have ended their last answer | 191; 252; 264 s | 277; 321; 322 s | 126 s |
| gateways whose audits have drained, from their last answer | 1.6; 3.3; 3.4 s | 3; 24; 31 s | |
| **Machines' time:** computing; sending; disk; stolen; idle | | | **threads that wait for a core,** then and now |
| gateways | 45; 23; 0.1; 8; 24% | 35; 23; 0.1; 9; 33% | 2.5, 2.9 |
| volunteers | 40; 22; 0; 8; 31% | 35; 20; 0; 15; 30% | 9.1, 12.1 |
| auditors | 25; 11; 0; 5; 60% | 24; 11; 0.1; 16; 50% | 1.0, 1.3 |
| verifiers | 16; 17; 1.6; 9; 56% | 6; 9; 0.5; 10; 75% | 0.1, 0.0 |
| users | 6; 19; 0; 8; 68% | 8; 31; 0; 18; 43% | 0.2, 0.6 |

None of the 32,281 answers that were compared† was wrong. All 20 cheaters were flagged, and nobody else.

### What gives way, in order

1. **Auditors, from 140 s on.** Nothing was refused before that, at 224,000 tokens a second. Then audits fell 30 to 115 s behind in three of four cells, each when one of its two auditors' hosts lost 40 to 55% of its time.
   Those cells served 31 to 41% of their answers as `unverified`, and the fourth 2%. No auditor used over 1.5 of its 4 cores in any 40 s before the loss, not even the healthy one of a cell that was over a minute behind. [The third round](#why-auditors-left-their-cores-idle) found why.
   We first took one thread to be full, which was a misreading of `top`.
2. **The scheduler does not hold a cell to what its auditors can do.** At 385 s two cells lagged by 80 to 100 s, with windows of some 10,000 sessions and no refusals for want of auditors.
   By the code, audits that are held up count as an outage, for which nobody is refused. We take that to be the cause, and have not shown it. Gateways also told their operator to restart auditors that were only slow.
3. **Replays and the floor grow.** With no fault but churn, there were 142 replays a second from 140 to 230 s and 567 from then on. The median gateway's floor went from 5 to 21 times an idle auditor's. After 230 s most refusals were for the window of prompts.
4. **The loss of a region, in a pool that is already full.** Gateways mostly refused, for want of sessions, prompts and auditors, and did so until the traffic ended.
5. **Evidence.** On the one machine whose report we have, `evidence_stands_alone` **failed for 9 of 20 verdicts.** The four that were fetched from verifiers passed, and the others came through gateways.
   In the first run all passed. **Bug 3541 is very likely the cause:** the lab gave a whole download 2.5 s, and scored a late one as evidence that is wrong. That run's 20 verdicts took it about 32 s, and a check takes 0.1 s.
   All 14 users' machines fetched at about the same time. The leader reads one file at a time, each after a round trip to a majority, and a gateway fetches one piece at a time.
   On one machine, with regions 30 ms apart and 16 verdicts, a lone download took 0.5 s. With 14 at once the median was 1.6 s, and 71 of 224 took over 2.5 s; all 224 succeeded. The large run's files were not kept, so they were never checked.
   A drill now waits as `evidence fetch` does, and its report says whether the download or the check failed, and why.

### Why the last ones were last

| who | why |
| --- | --- |
| Three cells' audits | **Slower hosts,** as above, and then waiting, since the other auditor did not make up for it. |
| One gateway | **A slower host,** which lost 65% of its time. It kept losing sight of its auditors and verifiers, even when idle. |
| Volunteers' machines | **Slower hosts.** The five that lost a third of their time or more had 27 to 42 threads waiting, against 9 at the median. |
| The last requests | Not known, since their records are lost. The last 1% ended 190 to 325 s after the traffic. |

### One cell, before it

A quarter of the pool and of the load, on 178 cores, with 200 s of traffic, on 0cb7a583 in an incremental build. It reached 52,000 of 60,000 tokens a second with 40 to 45% of the machines' time idle, and about 17% of requests failed.
The window of sessions refused from 20 s on, and grew by only 17 to 70 sessions a second. At the loss of a region one gateway's fell from 9,124 to 950. 4455da9a and 6950fdba were meant for those two, and the whole pool refused nobody as its load built up.
That run was stopped before it was judged, and too short to show the auditors' limit.

### What we then set out to do next

1. Find why an auditor that is behind leaves its cores idle, and admit only what a cell can audit.
2. Have the lab save its record as the traffic ends. It first looks up receipts, which across regions took over four minutes, and then checks answers, which took up to five.
3. Give each machine less to do. A token still costs four to five times its limit.

## The first run

**Machines were busy, at five to six times the least that a token could cost, and a full pool then threw two fifths of its work away.** Half of all requests failed.

One run of `scenarios/whole-load.toml` on the nodes of f0800d93, with 16 gateways, 360 s of traffic, and the leader's region frozen from 300 to 330 s and then restarted. The lab had its mended balancer.
There were 101 virtual machines with 690 cores of AMD EPYC: 60 of 8 cores for volunteers, 16 of 6 for gateways, 8 of 4 for auditors, 5 of 2 for verifiers and 12 of 6 for users.
Every hop crossed their network, which is a tunnel that uses their own cores. Other guests took 1 to 34% of a machine's time. The model is the tiny one, so this measures all but a real model's arithmetic.

`scripts/growth` ran it, and `scripts/time-split` read each machine's counters every 2 s and made the figures. *Full* is the stretch from 140 to 295 s.

### The table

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

### What they wait for

- **A token waits for the lines.** They are 0.40 s of a gap of 0.62. The rest is queues, mostly for the cores of the volunteers' machines, if their waiting threads are a guide. Disks and the ledger hold nothing up.
- **Gateways stop at three quarters of a machine.** All 16 were 20 to 28% idle, whether 1% or 30% of their time was stolen and whether 5% or 77% of their requests failed. So something within a gateway is serial. This run did not profile which.
- **Requests wait to be admitted, and are not told.** Every one of the 211,850 failures was 30 s of silence. Gateways did refuse 510 tries a second, but a user then tries the next gateway, and waits there.
- **Answers that have begun starve.** By their own counters gateways made 172,000 tokens a second, while finished answers fell from 136,000 at 90 s to 80,000 at 290 s. The busiest user lost 83% of its requests, half of them after more than 37 s, so in mid-answer. Users beyond the busiest thousand lost 11%.

### Why the last ones were last

| who | why |
| --- | --- |
| The gateways that failed most | **Slower machines, in part.** The four that lost over a tenth of their time failed 70 to 77% of their requests. But of those that lost 4%, two failed 75% and one 9%, so that is not all. |
| The last tenth of the open requests | **Waiting, and more work.** They came late, waited 25 s for a first token at the median, and were long: 231 tokens against 195. Their gaps were no worse. |
| The very last three | **A fault.** They were open at the loss, and their last tries began 170 to 200 s after it. |
| Volunteers' machines | **Slower hosts.** The four that lost a quarter of their time or more had 27 to 42 threads waiting, against 6 at the median. A route crosses eight machines, so two in five meet one of those. |

No answer that was compared was wrong. All 20 cheaters were flagged, within 353 requests, and nobody honest was. One honest volunteer of the lost region was published as stopped.

### What we then set out to do

1. **Admit only what can be finished, and give each stream its own turns.** That alone should turn 100,000 useful tokens a second into up to 172,000, and silences into refusals.
2. **Give each machine less to do.** At today's costs the load needs 70 of the gateways' 96 cores, of which the tunnel and other guests take 26, and 330 of the volunteers' 480. At twice the limit it would need 24 and 130.
3. **Keep a pipeline in one region, and mend it whole.** The loss of a fifth paused nearly every stream, and halved what was finished for 20 s.
4. **Give slow machines less work.** That is the tail, and it comes last.

We had expected 16 gateways to carry more than [eight had](the-whole-load.md). Their best was the same, about 135,000, and from there a full pool does not level off, but goes on getting worse.
