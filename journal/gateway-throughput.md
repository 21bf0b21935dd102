# One gateway on eight cores

The goal was 30,000 tokens a second in 15,000 streams, on the tiny model in eight stages, with default settings. **The streams are held, and the rate is missed:** 15,400 to 22,800.

    cd tests && python -m manual.gateway_load DIR --pipelines 24 --users 4000 --delay-ms "22, 22"

The gateway has eight cores, and real volunteers, auditors and users have the other 24. That machine is a virtual Zen 3 whose host took up to a fifth of its time, and runs differ by a third.
Figures marked *small* are of 1,000 streams on two cores of a busy Zen 5, one run each. Old and new were not timed in turn three times.

## The roofline

| for one token on the Zen 5, from profiles | µs |
| --- | --- |
| signatures, in batches of eight; of one | 16; 125 |
| some 130 blocks of BLAKE3: ticket, hops, paths, MACs | 10 |
| one write to the user, over loopback | 20 |
| an eighth of a write and of a read on links, with TLS; or a whole one | 4; 30 |
| head and sampler | 6 |
| the chunk's JSON and the session's logic, if cached [guessed] | 5 |
| **in all** | **60; 195** |

Small runs take 155. The rest has no peak: `malloc` has a tenth, and much is cache misses, since a stream's 150 KB lie cold for half a second.

## The bottlenecks, in the order found

1. **Limits.** There were 8,192 connections, and 2,048 sessions and 32 for each pipeline. They now follow the machine's memory and open files, and the volunteers' caches. Threads follow the cores.
2. **The pace** sorted all users whenever a session began or ended, and worked out hundreds of binomial quantiles. Found by reading: milliseconds at 15,000 users. It now keeps counts by weight.
3. **Signatures:** 424 to 167 µs, small. See [signing-batches](signing-batches.md).
4. **Waste.** Each MAC hashed all earlier hops anew, serde visited their bytes singly, and a chunk's JSON took dozens of allocations: 191 to 170, small. Running a tiny head in place, and writing more steps at once, gave 155.
5. **A deadlock,** in three runs of six. Two locks were taken in both orders, which one thread had never minded.
6. **One batch on eight threads.** Its sessions checked the same signatures side by side, and queued at one link. Now a pipeline's sessions run in turn, on a *strand*: 332 µs to 292 and 282, and the p99 gap from 3.6 s to 1.9 and 1.7.
   The rate stayed at 17,000 to 20,000. With a machine to itself, a gateway's peak went from 18,000 to 24,700, with this and 4.
7. **The core's lock** had half of all waits. Returns now have locks of their own, and a thread spins before it sleeps. Sleeps fell from 1.2 a token to 0.6.
8. **The heap's keeper.** I had it ask `mallinfo` before it trims, to spare page faults. That walks the free lists under their locks, for 260 ms in every 2 s. It now rests for longer. That came after the runs below, and its gain is not measured.

| after 7; every answer whole and `audited` | tokens a second | µs a token | median gap, ms; the links take 400 |
| --- | --- | --- | --- |
| default settings | 15,989; 19,568; 22,832; 15,418 | 288; 259; 243; 290 | 1,006; 468; 694; 1,063 |
| no canaries, once | 25,416 | 211 | 548 |
| 2,000 streams on 40 pipelines, too few for volunteers to wait for a batch, once | 8,853, all that was asked | 198 | 224, on shorter links |

## What failed

**A common beat.** Sessions on slow routes were woken only every 4 ms, so that threads would wake less often. It gave 280 µs, against 273 and 255 without, and no fewer sleeps.
I had taken the sleeps for idle threads, and they were waits for locks.

## What is left

- In those runs no thread was over 70% busy, and two to three cores were idle. The run without canaries points to their floor, which follows auditors that share their cores with volunteers here.
- A token still takes the core's lock twice, and the head's once. glibc's arenas are locks too; no other allocator was tried.
- All open prompts' rows may take 2 GiB, which on a wide model is far fewer than 15,000 streams.

The drill of canaries passed, but only just: on `short-language.toml` the first stage's AUC was 0.520 (0.498 to 0.541), and one volunteer's 0.508.
