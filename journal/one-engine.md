# One engine, and batches that stay together

## The problem

A stage in integers did five times llama.cpp's rows a second, yet a whole pool gave 32 users only 1.2 times what one llama-server did on SmolLM2 135M (474 against 381 tokens a second),
and 1.1 times on the 1.7B (75 against 66). That was without canaries, on four cores.

**Rooflines.** One token of the 135M reads 134 MB, which is 1.7 ms at the 80 GB/s that four cores got at best. The gateway's eight signatures add 0.4 ms, so about 470 tokens a second is the limit, before
nine hops' wake-ups. The 1.7B's is 47, which is why one stream of it can hardly be twice RPC's: that reads the same bytes on the same cores. With 32 users the kernels alone, at 25,000 and 4,000 rows a second for a stage,
allow about 1,800 and 290 tokens a second, since this traffic has 0.7 rows of prompt for each token.

## What `perf` showed, with 32 users of the 135M

| share of all time | cause | cure |
| --- | --- | --- |
| 17% | Helpers of ten processes spun on cores for which others had work. | A waiting helper yields. A leader does not, since it would lose a whole time slice. |
| 11% | A third activation had made the compiler leave the gate's loop scalar. | The choice is outside the loop. |
| 20% | Products of one to four rows. A stage began on a batch's first step alone, and a batch had at most four tokens. | A link is corked while a batch is sent, the compute thread wakes once the links have delivered all, and a batch has room for 12. |
| 8 to 14% | The gateway's checks of signatures. | None; see below. |
| 4% | Volunteers' stores: mostly new pages and wake-ups, and little of it the reopening of files. | None. |

## What each change gained

Single runs on a **very busy** machine, where the same program gave from 358 to 474 tokens a second. So the volunteers' processor time for 4,000 tokens says more than the rate.

| | processor seconds | tokens a second |
| --- | --- | --- |
| before | 24 to 35 | 358 to 474 |
| waiting threads yield, alone | 26 | 465 |
| the gate and the corks, without that, and batches of 4 | 24 | 380 |
| all three, and batches of 8 | 15 | 712 |
| the same with 16 | 13 | 703 |

12 was taken as the middle. The gate alone made a stage's prompts of the 135M 1.4 to 1.6 times as fast. The 1.7B went from 198 seconds and 75 tokens a second to 99 and 138.
`SCHED_BATCH` and `SCHED_IDLE` for helpers, and six times the spin, gave nothing beyond the noise. One thread for each volunteer was best for 32 users (763), and cost one stream a quarter.

**A wrong guess:** that larger batches would help by themselves. Room for 16 or 32 changed nothing while batches still broke up at each hop.

**One scheduler.** A volunteer hands the engine each session's next step, and gets back what one batch has ended. So a token waits for 64 rows of a prompt, in its own batch. Backends in floats cannot
stop in mid-step, and still get tokens and one chunk in turn. This was not timed by itself.

## What the floor costs

[The table](../docs/capacity.md#against-llamacpp) has the pool with and without canaries. With them a long prompt at first waited 5 to 9 times as long.
Two causes were found by reading. The auditor's probes share cores with the volunteers, so a prompt raises its own floor, and the margins remembered that for a minute or more. And a row's cost is timed on only 48 rows.

The floor [was then lowered](auditors-compute-displaced-answers.md), and the table has the runs since. These are the runs that it had before:

| | pool | one llama-server | ratio before | ratio since |
| --- | --- | --- | --- | --- |
| 135M, one stream, tokens/s | 70, 65 | 163, 146 | 0.44 | 0.53 |
| 32 users, tokens/s | 580, 646 | 319, 343 | 1.85 | 1.89 |
| a later turn, s | 0.20, 0.14 | 0.13, 0.13 | 1.3 | 0.86 |
| after 2,000, s | 5.3, 2.9 | 2.9, 3.3 | 1.35 | 0.84 |
| 1.7B, one stream | 13 | 23 | 0.59 | 0.56 |
| 32 users | 102 | 51 | 2.0 | 2.0 |
| a later turn | 0.77 | 0.67 | 1.1 | 0.63 |
| after 2,000 | 18.5 | 22 | 0.83 | 0.50 |

First tokens gained most, and 32 users nothing. A long prompt still waits nearly four times as long as without canaries, and one stream of the 1.7B has not moved.

The gain may not be the floor's alone. The later runs had other prompts (`--seed 1`), waited 2 s for quiet between requests and not 0.5 s, and left a pool idle for 20 s after its start, which the script does not do by itself.
The load was 43 to 100 on 32 cores. Test suites ran on the measured cores during the first run of the 135M's pool, its worst, and during most of the only run of the 1.7B's, but seldom during llama-server's.

## Checksums

Sums of words missed two opposite flips of one bit. Now each half-word is multiplied by an odd factor that goes with its address, which is one instruction with VNNI and two with AVX2. A flip moves the sum by that factor times a power of two, so no two cancel,
and a test tries every bit of a run. A CRC or a shift register would have fixed the order of reading, which differs between tiles. Fletcher's sums miss pairs in the top bit.
In three alternating runs the 1.7B's speed stayed within the noise. One row of a 135M stage that fits in the cache was 15% slower on four threads, and no slower on one. Constants and the embedding's rows have a CRC.

## The sampler

It already drew by Gumbel noise from the seed, the place and the token. But it called the system's `exp` and `log`, whose last bit differs between libraries. It now has its own, and a test pins picks and log-probabilities, which are those
that it gave before. That test has run on x86-64 only. For 128,256 tokens a pick went from 342 to 85 µs, with `top_p` from 557 to 257, and with log-probabilities from 491 to 239. A greedy one takes 20.

## Left

- **One signature for a batch** was not built. Each hop would carry a path through a tree, on every later stage's uplink. Checking many at once costs no bytes, but accepts some signatures that a single check refuses, so evidence would have to change its rule too.
- A gateway still books a prompt and up to 1,024 rows, and not what an answer really uses. A trusted node's GPU takes two longest sessions for each stage at once.
- One stream of the 1.7B in W4 reads 21 GB/s on one core, and is still short of the memory's roofline. Nothing was changed for it.
