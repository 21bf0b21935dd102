# Towards the whole load

The target is 4,000 volunteers on the tiny model, over home lines, at 1,200 requests and 240,000 tokens a second, and then the loss of a fifth of the pool.
[The one earlier run](full-scale-llm.md) carried 105,000. Run 4 here carried 135,000, and a third of its requests failed.
**Run 8 took the 1,200 requests, at 225,000 tokens a second over five minutes and 237,000 over the last two. The final code did worse in [run 13](#runs-10-and-later), with 171,000. The loss of a region is still not borne, and real-sized chat is not carried.**

## The questions that needed separate machines

A gateway on 8 cores, its 500 volunteers, their auditor and 15,000 users do not fit on one machine of 32 cores that others are using.

1. Does one gateway on 8 cores carry 30,000 tokens a second in 15,000 streams? **No: 22,000 in 13,000,** and 24,700 in its best five seconds.
2. Do eight do 6.4 times that? **Not shown: 6.1 times** by the tokens that users received, and 5.3 by those of streams that came to their end.
3. What breaks when a fifth loses power? Routes scatter, batches fall apart, and the pool stays at half its speed.

The machines were virtual, on shared hosts. Some lost up to 70% of their time to other guests, and 12% was usual. Their network is a tunnel that took 1.3 of a gateway's 8 cores.
A process could open 20,000 files, so a gateway held about 15,000 streams and refused busy users from some 14,000. Each row below is one run, and none was repeated, so they compare only roughly.

| run | pool | what was new | tokens a second | a gateway's token |
| --- | --- | --- | --- | --- |
| 1 | 1 gateway, 504 volunteers, lines of 20 to 40 ms | batch signatures, all cores | 11,000 in 12,000 streams | 330 µs |
| 2 | the same, on 56 cores for 40, each pipeline on one machine | bottlenecks 1 and 2 | 17,800 in 14,500 | 260 µs |
| 3 | the same, lines of 15 to 35 ms | 3, and 1 counted in batches | 22,000 in 13,000, falling to 11,000 as audits began | 190 µs |
| 4 | 8 gateways, 4 cells, 4,000 volunteers; 514 cores, and every hop through the tunnel | 4, and a part of 5 | 135,000 in 100,000 | 240 µs |

## The bottlenecks, in the order found

1. **The canaries' floor counted the trip to an auditor as that auditor's time.** On one machine the trip is free. Here it took 2 ms, beside 0.1 ms of arithmetic, and some 300 displaced answers were taken to queue for it. By calculation that is
   0.6 s a token or more, while the auditor was 90% idle. Now the batches that fit into a trip count as under way at once.
2. **A busy user's floor was its own crowd times everybody's,** which came to half a minute a token for the busiest. In a crowd of streams a user may now ask for one answer at once for each hundred users.
   The price is that one flood can slow a large crowd's floor by up to half, which is all that the pace ever promised; before, it added next to nothing. Run 2 had more cores too, so its gain is not the floor's alone.
3. **One batch's sessions were spread over eight threads,** which then queued for the same locks. The gateway stopped at 4.6 cores. Now a pipeline's sessions run in turn.
4. **Audits raised the floor fivefold.** The tiny model's probe takes 0.1 ms a step, so meeting one batch of an audit made it 6 to 10 times slower, and the whole allowance was multiplied by that: 1.2 to 1.8 s a token.
   In a crowd the lost time now counts once for each batch. Run 4's floors were 0.24 to 0.86 s.
5. **A gateway's threads still block,** with a quarter of the machine idle: on the core's lock, the head's, and glibc's arenas. In run 4 the thread that gives back free pages held those for an eighth of the time. We were wrong to blame the idle time on that: see 8.
6. **Busy users still starve.** Before the fault, 94% of the requests that heard nothing for 30 s were those of the 16 busiest users, nearly all at the four gateways with the highest floors and trips, of 8 to 17 ms. Half of them never had a first token.
   We suspect the pace of *prompts*, which still has faults 1 and 2, and did not trace it. A gateway's own queue lengthens the trip that it measures, so overload feeds the floor. See 8 and 9.
7. **After a mass failure routes stay scattered.** Each replay picks its own stand-ins, and a volunteer then had 48 connections. The same cores carried 62,000 tokens a second, where they had carried 115,000, even a minute after the region was back.
   We take that to be smaller batches, since signatures grew in the profiles. A pipeline should be mended once, for all its streams: see [mending-pipelines](mending-pipelines.md).

Our first guess at run 1 was the machine that had lost half of its time. A run with no canaries, meant to tell, showed nothing: its users' machine had used up its 16,000 ports in the run before.

## Run 4, as it was judged

`scenarios/whole-load.toml`, cut to 240 s: 1,200 requests a second for 80 s and then 600, since more was known not to fit. At 190 s the leader's region was cut off and really lost power for 30 s: 800 volunteers, a gateway and an auditor.

| | seen | allowed |
| --- | --- | --- |
| failed, of 191,523 | **33%,** about a third of them before the fault | 0.1% |
| unverified in the end | 0.48% | 1% |
| a stream's pause at the fault | **8.8 s at the median, 22 s at p99,** and users gave up at 30 s | 5 s |
| wrong, of 127,686 checked | 0 | 0 |
| cheaters flagged | 18 of 20, within 297 requests; promise 2 held for the other two | |
| honest volunteers flagged | 0. Two of the lost region were stopped without blame | 0 |

At the peak, the four fifths of the machines that kept their power used 28 cores in 7 gateways, 8 in 7 auditors, 1 in 4 verifiers and 149 in 3,200 volunteers. A gateway took up to 4.2 GB, an auditor 1.5, and a volunteer 43 MB before the fault and 63 after.
So auditors and verifiers are no limit, and a volunteer's row costs 170 µs there.

## A volunteer's row

The whole load is two million rows a second, so each microsecond is two cores. With batches of ten, we put the roofline near 30 µs: 12 for the model, as measured, and by estimate 5 for signatures, 3 for hashes, 5 for a batch's system calls and wake-ups, and 5 for cold memory.

Two pipelines over home lines with 240 streams each, on four cores of a busy machine, old and new in turn. These are µs for a row.

| | in all | links' thread | compute thread | disk thread | wake-ups |
| --- | --- | --- | --- | --- | --- |
| before | 136, 154, 143 | 78, 87, 81 | 47, 53, 49 | 11, 13, 11 | 1.2 to 1.4 |
| one record and one write for a batch, and a store that takes batches; no batch signatures yet | 122, 107 | 70, 63 | 47, 40 | 4, 3 | 0.4 |
| with batch signatures, and the rest | 84, 89, 99 | 41, 43, 48 | 38, 40, 44 | 4, 4, 5 | 0.5 |

- Behind a pacer, every token had woken the pacer's task and had its own TLS record and system call. Now the compute thread sends what is due.
- The store opened a file for each token, and went through all its files three times. Now it writes a batch at once, to a file that stays open.
- Fewer copies in the scheduler and a cached count of sessions gained nothing that we could see (109 µs). Dropping the later stages' wait for company was not timed alone.

**That is three times the roofline.** The profile is flat: wake-ups 15%, the model 13%, allocation 13%, signatures 9%, hashing and encoding 6% each, and cache misses everywhere. Batch signatures raised a row's bytes on the wire from 860 to 1,300.
Memory (19 MB) and threads (8, in the lab) hardly changed. Computing on the links' thread would save wake-ups, but only for a model this small, so it was not built. Nor was another allocator tried again.

## The lab

These were found by reading, before the runs, and not timed apart.

- Every open stream woke ten times a second to see whether its gateway had gone silent. Now it sleeps until that could be so.
- A converted model's answers were checked on one thread, however many asked. Now a machine of 6 cores checks 16,000 in 65 s, and run 4's parts were judged together in 13 s.
- Each paused stream had up to a hundred inputs hashed, for a red team that separate machines do not have.

The report's tokens leave out streams that failed. In a rehearsal whose cell lost its only auditor, the scorer held four `unverified` answers against `stays_audited`.
We guessed that it ignored cells. It did not: it excused *every* cell for one cell's loss, and now excuses that one alone. The four are unexplained.

## Runs 5 to 9

On 32 cores a gateway's auditors share their cores with 192 volunteers. So we asked an eighth of the pool, on 117 cores, whether one gateway reaches 30,000 once they have machines of their own.
Only the whole pool could show whether eight cells under one ledger carry the load, and bear the loss of a region. It had 24 gateways and 16 auditors, since by run 5 the survivors of 16 gateways would have had no room.

| run | pool | what it carried | failed |
| --- | --- | --- | --- |
| 5 | 1 gateway, 504 volunteers, 152 requests a second | 21,000 tokens a second at a gap of 0.5 s, and then 16,000 to 22,000 in overload | 14% |
| 6 | 2 gateways, 504 volunteers, real-sized chat | 26 requests a second; first token p99 1.9 s | 0 |
| 7 | 4,000 volunteers on 946 cores, fault at 130 s; an early form of mended pipelines | 1,200 requests a second; some 200,000 tokens, and rising | 0 before the fault |
| 8 | `whole-load.toml` on 1,007 cores, at c2d86159 | 1,200 requests a second; 225,000 tokens from 100 to 400 s, and 237,000 from 280 s | 2 before the fault |
| 9 | `whole-load-chat.toml` on 514 cores, at c2d86159 | 330 requests a second sent, and up to 49,000 tokens | not known; 84,000 refusals |

Each ran once. **c2d86159 has neither mended pipelines nor the later changes to routes' allowance and long sessions' audits,** so these are not the final code's figures. Eight gateways were not set against one again.
Runs 7 and 8 are counted on 15 of 16 generators, with rates scaled to all. The first one's files were lost, and with them the joint judgement: so promise 2's count and `stays_audited` were not judged.
Run 9 was ended while it was checking answers, and left only its logs.

In run 8, before the fault, the median gap rose from 0.44 to 0.64 s, with a p99 of up to 1.8 s, so the rate took 280 s to build up and not 100. Some 3,300 gaps were over 5 s. The median first token took 0.8 s.
Gateways' machines were 52% busy, volunteers' 69% and auditors' 28%. Other guests took 6% more, and up to 44% of single machines.

The power cut was emulated this time: the leader's region was frozen for 30 s, killed, and started with no hops.

| | run 7 | run 8 | allowed |
| --- | --- | --- | --- |
| failed | **3.2%** of 202,146 | **5.1%** of 517,454 | 0.1% |
| found `unverified` by look-ups, of all sent | 0.9% | **5.5%** or more, nearly all among streams that were hung up at the end | 1% |
| p99 gap in the fault's first 10 s, and in the next | **9.0 s,** 1.5 s | **9.3 s, 12.4 s** | 5 s at most |
| wrong | 0 of 191,423 | 0 of 483,507 | 0 |
| cheaters flagged | 20 of 20 | 20 of 20 | |
| honest volunteers flagged; stopped | 0; 11 | 0; 1 | 0 flagged |

Run 9 flagged its 8 cheaters, and nobody else.

8. **The canaries' floor kept a gateway idle, and not its locks.** It was 0.7 to 0.9 s a token, on links of 0.4 s: see [gateway-throughput](gateway-throughput.md). With streams counted only while the reference would work for them, run 5's was under 0.06 s.
9. **A gateway that is full starves its busiest users.** One user had 86% of run 5's failures, mostly in mid-stream. In run 8 one gateway had two thirds of them, on a machine that was losing half of its time.
   We suspect that the HTTP server gives a user with 2,000 streams one user's turns, and did not trace it. See below.
10. **Many streams that end at once stall the others.** While all users hung up, within 20 s, the last gaps reached 20 to 30 s. Half of run 8's failures fall there. That ending is the lab's own, but a pool should bear it. See below.
11. **Real-sized chat is refused more and more:** some 200 times in the first 140 s, and 35,000 in the last 20. A request tries up to 24 gateways, so far fewer requests were hit.
    Gateways and auditors were about half idle, and floors under 0.08 s. The refusals' texts were lost. See below.

**Run 4's two unflagged cheaters had hardly cheated.** Both pushed one value by less than a step of the integers, and altered 1 hop of 515 and 2 of 716. The attack now survives rounding, and both were flagged in runs 7 and 8.

**Every honest volunteer that was stopped was of the lost region,** and had lost its hops. By the judge's code, one that is asked again for a hop and cannot show it is stopped, without blame. We did not trace which audits asked.

**The run's tail.** Users now check answers as they come, and hang up at the end. The pool was needed for 35 to 50 s after the traffic, where run 4 needed 230. Checking the answers that were hung up still takes a minute or more.

## Runs 10 and later

**The question of run 10.** On one machine, 96 volunteers took real-sized chat for 260 s at their share of the rate, 9 requests a second, and refused none of 2,405. A cell's 41 a second need some 17 of that machine's cores, and we had 9.
Does one whole cell refuse them, and with what words?

**The question of run 11.** On one machine 3,900 users hung up within 20 s, and no answer was left unverified. But that auditor is no trip away, and a cell has 14,000 streams, which do not fit there.
What does one whole cell, with mended pipelines, do when it loses a region and when everybody then hangs up?

**The question of run 12.** A gateway on one full core now carries 6,500 tokens a second and starves nobody, and its volunteers fill five more. Does one on 8 cores carry 30,000?

**The questions of runs 13 and 14.** Do eight cells under one ledger, with the final router, carry the whole load and bear the loss of the leader's region? Do they carry real-sized chat? No smaller pool has that ledger's load.

Each ran once. Runs 13 and 14 are of 61ac7cd8, on 988 cores: 600 for volunteers, and 6 for each gateway and auditor. Other guests took 18 to 20% of the volunteers' machines, and up to 62% of single ones, against 6% in run 8.
Runs 11 and 12 had the fixes for 9 and 11. *Refused* counts requests that a healthy gateway failed, whether or not another then answered.

| run | pool | tokens a second | refused; never answered | unverified | longest gap | cheaters flagged |
| --- | --- | --- | --- | --- | --- | --- |
| 10 | one cell of chat on 70 cores, before the fixes | 6,200 | not read; about 12%, by its log | not judged | | |
| 11 | one cell at 150 requests a second on 125 cores, losing a region | up to 29,000 | 0.37%; 0 of 26,816 | 0.43% | 7.0 s at the fault; later 20 s, before last tokens | 3 of 3 |
| 12 | one gateway on 8 cores, 152 requests a second | 22,800 from 100 to 240 s | 12%; 12% | 0 | 5 s; 19 s among hang-ups | 3 of 3 |
| 13 | `whole-load.toml` | **171,000** from 100 to 400 s, and falling | **16.1%; 14.1%** of 551,951, of which 6,269 before the fault | **12.6%,** nearly all hung up | **30 s;** at the fault 8.9 s at the median | 20 of 20, within 460 requests |
| 14 | `whole-load-chat.toml`, 324 requests a second | 47,000 at its end | **8.4%; 4.0%** of 97,114 | **2.3%** | 7.2 s | 8 of 8, within 40 |

In runs 11 to 14, all parts were judged together. No answer that was compared was wrong, and nobody honest was flagged.
**Run 14 broke `stays_audited`:** 707 of 69,183 answers were `unverified` with a majority and auditors there, from 230 s on. That was not traced. Our guess is long audits that gave way at the slowest auditors.
Run 12's refusals were 429s for the busiest users, once its 15,300 connections were taken. The gateway used 4.6 cores, and at a gap of 0.56 s so many streams give 27,000 tokens at most.

### 9: a user's streams shared one user's turns

The suspicion was right: the HTTP server gave a user one turn in each round, on one thread, however many streams it had. Now each answer under way has turns of its own.
These are of a gateway on one full core, with 96 volunteers and 45 requests a second, one run each.

| | gaps over 5 s | p99 gap in the worst 10 s | first token, p99 | median gap when full |
| --- | --- | --- | --- | --- |
| before | 944, all of the four busiest users | 7.3 s | 9.0 s | 0.58 s |
| after | 0 | 1.3 s | 0.76 s | 0.76 s |

### 11: audits that waited made their auditor seem slow

We looked for something that fills, and for overloaded volunteers. Both guesses were wrong. In run 10 refusals came and went with the auditors' probes, which read 49 times their best at p90.
Every prompt's floor is multiplied by up to 16 for that, and prompts grow as conversations go on.

A step with a deadline carried four rows of a waiting audit, and woke every audit's thread. On the tiny model either costs many times the step. Now such steps have a stage to themselves for 2 ms at a time, and a resting audit sleeps.
`cargo test --release -p hearthmesh-auditor --lib probes_beside -- --ignored --nocapture` gives the median probe, in times its best. These are on four cores, one run each.

| | beside 8 audits of 2,000 rows | beside 16 of 250 | those audits' rows a second |
| --- | --- | --- | --- |
| before | 9.7 | 17.4 | 11,100; 21,300 |
| fewer rows carried | 5.9 | 15.0 | 8,600; 16,700 |
| no waking | 6.2 | 4.8 | 11,300; 23,500 |
| both | 1.3 | 1.3 | 10,300; 20,200 |

**That was not enough.** The floor's slack was 3.8 at the median and 6.2 at p90 in run 14, against 7.5 and 16 in run 10. But some auditors' machines lost half of their time, and chat was still refused more and more, always as "the pool is overloaded".

### 12: the floor of tokens starves the busiest users again

In run 13, 80% of a million gaps over 5 s were those of four users, while gateways were 29% idle. A token's floor was 0.30 s at the median and 0.71 s at p90, with trips of 7 ms and a slack of 3.9.
By calculation the busiest user's own clock is some 20 times slower than that. We take it that streams at their floor never [rest](the-floor-in-a-crowd.md), so they count, and raise the floor.
We ran no older build on those machines, so **whether run 13 is worse than run 8 for its machines or for its code is not known.** Open.

### 10: hang-ups, still open

- **Stalls.** On one machine they were 9 again. But in run 12 all users' gaps grew while the gateway was mostly idle. By reading, two things go through all users, under a lock, as a stream ends: `note_choosing`, and `Turns::over_share` once parked turns fill their memory.
  Sweeping only when the table is full, and keeping users in order of size, passed the unit tests. They are 89ce8137 and 62835dba, and were set aside unmeasured, since they came after the final checks had begun.
- **Labels.** A stream that is hung up while settlement has no room is `unverified`. While a displaced answer is being written, audits have only a quarter of the auditor, which may be why room runs out. Run 11 lost 5 labels of 17,699 so, and run 13 a third of 205,846.

### The lab's balancer was wrong

It took the gateway with the fewest open requests and, if that was shunned, the next by number. A dead one always has the fewest. So in run 11, 28 s after the fault, its neighbour had begun 13,600 requests and the other gateway 7,400. All 100 refusals were that neighbour's.
Runs 13 and 14 choose among the living. That change was checked independently, by reading. It is an easier load for that one gateway, and no gain of the product: a gateway that is given twice its load still refuses requests.

## For the next run

Reproduce 12 in `reference/crowds.rs`, with three gateways for two auditors and the costs above. Trace run 14's unverified answers on one cell whose auditors are slowed. Read the machines' stolen time in the first minute.

```sh
scripts/growth /tmp/run --name first --me THIS_HOST --users U1 ... --gateways G1 ... --auditors A1 ... --verifiers V1 ... \
    --crowd C1 ... C45 --scenario scenarios/whole-load.toml --seconds 20 --start-s 50
```
