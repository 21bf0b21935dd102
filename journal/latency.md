# What verification adds to the slowest requests

The goal is a p99 of at most 1.10 times that of the same pool with `verification = false`. **It holds over home links, and is missed without them.**

Alternating pairs of `scenarios/benchmark.toml` at `688826a`, on an otherwise idle 32-core machine:

    scripts/compare scenarios/benchmark.toml 'verification = false' same --both 'link_delay_ms = [5, 40]'
    scripts/compare scenarios/benchmark.toml 'verification = false' same

| ms | p50, off | p50, on | p99, off | p99, on | on / off |
| --- | --- | --- | --- | --- | --- |
| links of 5 to 40 ms | 394, 394, 394 | 388, 389, 389 | 457.9, 458.2, 457.9 | 459.1, 460.7, 459.0 | 1.003, 1.005, 1.003 |
| no delay | 8.8, 8.7, 9.1 | 10.3, 11.2, 10.8 | 28.3, 27.9, 28.3 | 29.7, 35.4, 33.3 | 1.05, **1.27**, **1.18** |

All the other pairs that were run without delays:

| commit | on / off | |
| --- | --- | --- |
| `b315c44` | 0.77, **1.20**, **1.11** | |
| the same with mimalloc | 1.08, **1.15**, **1.10** | |
| `badcc84` | **1.99**, **1.11**, 1.10, 1.02 | the worst run of all: 54.0 ms against 27.1 |
| `1158a06` | **1.12**, 1.04, 0.99 | the scenario cut to 24 s |

Over those 16 pairs the median is 1.105.

Five more pairs without delays, at `4f63307`: p99 was 27.5, 28.9, 27.3, 28.5 and 30.2 ms with verification off, and 32.3, 29.2, 31.4, 29.1 and 31.6 with it on.
That is **1.18**, 1.01, **1.15**, 1.02 and 1.05. Their median meets the goal, and two of the five do not.

## Where it goes

Without delays the slowest 1% are requests of 64 rows and more, and those that meet a burst. Verification adds 1.5 to 2.5 ms to the median, which alone is 5 to 9% of 28 ms. A request meets
sixteen signings and checks of signatures, and as many hashes; how much of the gap is theirs was not measured. Verification also takes half as much CPU again from the volunteers (251 to
268 s against 170 to 177), and on one machine they compete for cores in every burst, which they would not at home.
In a profile of volunteers at `6330973`, the thread that writes tensors to disk took 8% of their CPU and the red team's tap 6%; the largest routines of signing and checking came to 7%.

## What is off the path

The draw, the openings, the audit and the ledger all come after the answer, unless a volunteer is in escrow. The check of the receipt before runs beside the arithmetic. Tensors are
written to disk after they have been passed on. Tickets are sealed, which took a 40 µs check off each hop.

## What was tried

| | p99, ms, in three rounds of 24 s |
| --- | --- |
| verification off | 27.2, 28.6, 33.7 |
| on | 30.5, 29.9, 33.4 |
| on, with no taps for the red team, and each audit at once | 30.3, 41.3, 37.0 |
| on, with no taps and no tensors on disk | 31.3, 34.7, 32.6 |

A profile had shown the red team's taps at 5.7% of a volunteer's compute thread, and only with verification on, so I took them for the cause. They were moved off the path (`70352e0`,
`2d76351`). But leaving out taps and disks altogether saves volunteers a tenth of their CPU, and nothing that shows in p99.

Not built: passing the output on first and its receipt after, so that signing overlaps with the next stage's arithmetic. It could save only the hashing and signing, for one more message and wake-up at every hop.
