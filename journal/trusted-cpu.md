# Trusted CPU, from the first version on

The first whole version is `8648de8`, tagged `first-version`. The goal was half of its trusted CPU on `scenarios/benchmark.toml`, or twice the floor.

Three alternating pairs on an otherwise idle 32-core machine. Every run answered all 30,262 requests rightly, and marked them all audited.

| | ms for each audited request | gateways, s | auditors, s | verifiers, s | p50, ms | p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| `8648de8` | 1.79, 1.91, 1.86 | 27.0 to 28.7 | 24.1 to 25.8 | 3.1 to 3.2 | 13.4, 14.5, 14.2 | 90, 115, 84 |
| `69c02ff` | 0.85, 0.83, 0.91 | 13.3 to 14.6 | 8.8 to 9.8 | 3.0 to 3.2 | 10.2, 9.7, 11.2 | 36, 28, 34 |
| new / old | **0.47, 0.43, 0.49** | | | | | |
| `8648de8`, on another day | 1.92, 1.77, 1.86 | 26.4 to 28.4 | 24.1 to 26.3 | 3.0 to 3.3 | 14.9, 13.1, 14.2 | 144, 82, 94 |
| `50643df`, with the waiting line, decoys and screening | 0.93, 0.86, 0.88 | 14.0 to 14.7 | 8.9 to 10.0 | 3.1 to 3.3 | 10.9, 10.0, 10.4 | 33, 30, 30 |
| new / old | **0.48, 0.48, 0.47** | | | | | |

To repeat it, build the tag and run `scripts/compare scenarios/benchmark.toml OLD_BINARY same`. Earlier, on a slower host, `733d500` gave 0.99, 0.99 and
1.04 ms against 2.07, 1.97 and 2.07, which is 0.48, 0.50 and 0.50. Hosts differ by a fifth, so compare only runs that alternate. Coverage rose from 15.2% to 15.5% between the
two versions.

## What was tried

| change | what it gave | |
| --- | --- | --- |
| Seal receipts, and check one signature a trip in place of eight (`979403b`) | gateways 10.7 to 4.0 s, for 12,424 requests | kept |
| Audit in 16-bit integers (`6c37bcd`) | see [audit-arithmetic.md](audit-arithmetic.md) | kept |
| Seal tickets; keep small audits on the links' thread ([gateway-cost.md](gateway-cost.md)) | about 5% of each role | kept |
| Put trusted nodes' heaps on huge pages (`688826a`) | side by side on a busy machine, twice: gateways 3.03 to 2.90 s and 2.88 to 2.79, auditors 1.58 to 1.33 and 1.46 to 1.36 | removed for [bug 421](bugs/bug-421-memory-under-attack.md) |
| Hold routine audits, and run them back to back every 200 ms (`1158a06`) | auditors 3.43, 3.60 and 3.89 s against 3.69, 4.29 and 3.83: about 2% of the whole, and inside the noise | removed in `aad533a` |
| mimalloc | 0.83, 0.85 and 0.87 ms against 0.78, 0.82 and 0.85, and 11.4 MiB for a volunteer against 4.4 | never on main |
| A larger cache in glibc's allocator, and no fast bins | 0.75 and 0.69 ms against 0.72 and 0.69 | never on main |
| Link-time optimisation of the whole program | had not built after 330 s on 32 cores, where a build takes 110 | not measured |
| Relay every hop; second opinions | [worse](direct-or-relayed.md); [no gain at this width](second-opinions.md) | |

**Two wrong guesses.** A gateway's profile gives `malloc` and `free` 11%, so a better allocator looked like an easy tenth. Two of them gave nothing; most likely the
allocator is only the first to touch memory that has gone cold. And an audit cost 1.8 ms where its arithmetic needs 0.4, so I expected rounds to save a fifth of the
whole, by fetching the weights once. They saved a tenth of that, and would have made every first hit 100 ms later.

## How far from the floor

[The floor](audit-arithmetic.md#the-floor) is 0.12 ms, so this is seven times it. The same pool with `verification = false`, which hashes, signs and recomputes nothing,
already costs 0.37 ms. The floor is timed with warm caches and nobody to wake, whereas a gateway here sleeps between nearly any two events, among 200 other processes.
A gateway with a core to itself and a full queue costs less: see [growth.md](growth.md).

The largest single item left is the last stage's signature, at 15% of a gateway. Checking it after the answer has gone would let a last stage alter a burst of answers under
bad signatures, and never be convicted.

## A language model

[less-arithmetic.md](less-arithmetic.md) goes on from here.

On `benchmark-llm.toml` the test of the answer took the number from about 260 ms to 390 and more ([whole-route.md](whole-route.md)). The goal of 132 was **not reached**.
All figures here are CPU time on a machine with several times more work than cores, so only their ratios mean much.

A timer around each part of the auditors, over the first 175 requests of a drill, after the changes below: clean hops 48%, the reference's own run 27%, hits with their shadows 21%, and the two heads 4%.
Two thirds of it all is the product's multiply-adds, and a tenth is unpacking. At the gateways the head is about six tenths.

### The head waits for memory

We had blamed the unpacking. But a loop in C that only *reads* the head's 30 MB took 4.0 ms, so unpacking was merely the first to touch them. Medians for one row, in that C program:

| | on the mapped file, ms | on huge pages |
| --- | --- | --- |
| read, and compute nothing | 4.0 | 2.9 |
| unpack into registers, four neighbouring rows at a time | 5.9 | 4.4 |
| the same, with a row from each quarter of the head | 3.6 | 2.8 |

So keeping the head unpacked, in four times the bytes, would be slower. The last design is built, for up to five rows of `Q8_0` with AVX-512. It costs each gateway and auditor a private copy of the head.

### The product

A seventh of its time was one stall: the four rows of a tile were copied as one vector, and read back in parts. The tree of sums, another seventh, now stays in AVX-512's registers. No bit changed.
Old and new took turns on one core, so that they had the same neighbours; medians in ms, on two cores:

| | before | after |
| --- | --- | --- |
| the head, 1 row | 7.8, 7.3 | 3.3, 2.9 |
| 2 rows | 7.3, 6.9 | 4.1, 3.3 |
| 4 rows | 8.9, 10.8 | 5.8, 4.5 |
| 8 rows | 12.9, 12.4 | 10.7, 7.1 |
| 16 layers, 85 rows | 177, 181 | 149, 158 |
| the same with AVX2 | 325 | 226 |

Tiles of 2¹⁴ to 2¹⁷ weights were all alike. The first stage's reference is now computed once, which is 4 of an audit's 60 layers, and both sides of the answer go through the head together.

### The answer needs every drawn session

Half the arithmetic could go if the answer were tested less often. We ran the judge's monitor alone, 40,000 times for each figure, against a volunteer that moves 5% of its answers. The share that is *not* listed within 2,000 requests:

| share of drawn sessions that are tested | all | half | a quarter |
| --- | --- | --- | --- |
| a new volunteer among 48 | 0.02% | 2.4% | 23% |
| a veteran among 4,000 | 0.8% | 30% | 85% |
| the new one, with every answer tested while its sign rises | 0.005% | 0.06% | 2% |
| the veteran, likewise | none | 0.6% | 11% |

So the share stays at 1. The sum also found a fault. The judge's own test assumed the lower rows, but a gateway drew a rising volunteer's hops *alone*, and tested no answer with them.
Now it does. Auditing the whole route would have cost twice as much, and the further openings would have warned the volunteer.

### Not built

- **A hop and the reference's run as one batch.** It saves half of the unpacking, under 5%, but the hop's largest value, which excuses overflow, would have to be kept apart.
- **A head of 4 bits that only picks candidates,** with a proved limit on its error. It would halve the bytes that are read, but not for log-probabilities or `top_p`.
- **Waiting longer for company at the head.** Users would pay for it between tokens.
- **The reference's run in fewer bits,** on matrix units. That is the only large saving left at the auditors, and it needs a limit on its own error.

One whole drill with these changes, on that crowded machine, gave 236 ms (auditors 109 s, gateways 62 s, verifiers 14 s, for 784 requests) and broke no promise. It had no run of the old code beside it,
and crowding makes the head's batches larger, so it is no measure of the gain.

## Timed on a quiet machine

`83aca7f` and `bda186f` in turn on 32 cores, with `benchmark-llm.toml` cut to 75 s and `benchmark.toml` to 45 s. Every drill passed.

| | `83aca7f` | `bda186f` |
| --- | --- | --- |
| SmolLM2: trusted ms for each audited request | 484, 443, 379 | 326, 381, 324 |
| its gateways, CPU seconds | 80, 82, 75 | 71, 69, 68 |
| its auditors | 210, 183, 151 | 124, 158, 125 |
| the stand-in: trusted ms | 1.25, 1.31, 1.20 | 1.29, 1.30, 1.23 |
| its gateways | 12.2, 12.8, 11.3 | 14.4, 14.5, 13.6 |
| its p99, ms | 57, 60, 45 | 55, 75, 54 |

So the gain on SmolLM2 is about a quarter, and less than the head's own timings suggested; the auditors' share varies with how many sessions are drawn. On the stand-in gateways cost 13% to 20% more.
They gained a new router, a new admission queue and redb in between, and we did not find out which is to blame.
