# Towards the whole load

The target is 4,000 volunteers on the tiny model, over home lines, at 1,200 requests and 240,000 tokens a second, and then the loss of a fifth of the pool.
[The one earlier run](full-scale-llm.md) carried 105,000. **The target is still missed:** about 135,000 tokens a second, and a third of the requests failed. This is what stands in the way.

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
5. **A gateway's threads still block,** with a quarter of the machine idle: on the core's lock, the head's, and glibc's arenas. In run 4 the thread that gives back free pages held those for an eighth of the time. Open.
6. **Busy users still starve.** Before the fault, 94% of the requests that heard nothing for 30 s were those of the 16 busiest users, nearly all at the four gateways with the highest floors and trips, of 8 to 17 ms. Half of them never had a first token.
   We suspect the pace of *prompts*, which still has faults 1 and 2, and did not trace it. A gateway's own queue lengthens the trip that it measures, so overload feeds the floor. Open.
7. **After a mass failure routes stay scattered.** Each replay picks its own stand-ins, and a volunteer then had 48 connections. The same cores carried 62,000 tokens a second, where they had carried 115,000, even a minute after the region was back.
   We take that to be smaller batches, since signatures grew in the profiles. A pipeline should be mended once, for all its streams. Open.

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

The report's tokens leave out streams that failed. And the scorer takes an auditor of any cell for one of each: in a rehearsal whose cell lost its only auditor, it held four truthful `unverified` answers against `stays_audited`.

## For the next run

Mend 5 to 7 first. Then give it 16 gateways in 8 cells, since the survivors of eight could not hold the streams of the lost. `scenarios/whole-load-chat.toml` has never run.

```sh
scripts/growth /tmp/run --name first --me THIS_HOST --users U1 ... --gateways G1 ... --auditors A1 ... --verifiers V1 ... \
    --crowd C1 ... C45 --scenario scenarios/whole-load.toml --seconds 20 --start-s 50
```
