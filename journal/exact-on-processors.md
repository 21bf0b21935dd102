# `exact` on processors

## The problem

The f32 `exact` was up to five times slower than llama.cpp, and a 1.7B volunteer spent 63% of its time unpacking weights. The integer
definition (`crates/exact/src/definition`) lets sums be taken in any order, but is written to be read. It needed kernels for every
processor that volunteers have, with the logic written once, and without losing the check for flipped bits that weights get at each use.

## The design

**One loop.** A line of 64 bytes holds four columns of 16 rows, so each lane of a vector is a whole result and nothing is added across
lanes. A page's keys are such a matrix with a row for each position, and its values one with a column for each. So weights, keys and
values all go through `tiles.rs`. An instruction set supplies six primitives, and may replace two more. Floats are the definition's
own scalar functions, inlined and left to the compiler's vectoriser. Rust never fuses them.

| | W8 | W4 |
| --- | --- | --- |
| AVX-512 VNNI | weights stored plus 128, since `vpdpbusd` takes them unsigned; 6 inputs by 64 rows | codes as they are up to 5 inputs; else expanded into the L1 cache |
| AVX2 | the inputs' signs move to the weights, so `vpmaddubsw` cannot saturate | codes as they are: a group's eight products stay in 16 bits, which takes 10 multiplications in place of 16 |
| NEON | `sdot`, or `smull` without it | codes as they are |

**There is no AMX,** since no machine with it was at hand. There is no 256-bit VNNI either, so Intel's recent desktops take the AVX2 path.

**Flipped bits.** Each block of 512 columns, each strip's scales, and each head's part of a KV page ends in a line that makes its
32-bit lanes add up to zero. Untouched memory is thus valid, and the cache can be one lazy mapping. A write to the cache moves the
checksum by what it changed, so earlier damage stays visible. Multipliers, gains and constants are in a digest that ends each call.
Any one flipped bit gives `DeviceError::Damaged`. Two random flips under one checksum cancel about once in 1,000 times, which is weaker than a CRC. [The sums have since been weighted](one-engine.md#checksums), so that none do.
A checksum row inside the product was not built: it needs 32-bit weights, and so four more rows for each strip, and would miss the scales.
Rows on their way through a call are not checked, as before.

## Against llama.cpp

Rows a second of a stage on four cores: the median of three alternating rounds, with the worst and the best. The stages have 3 layers of
the 1.7B, 2 of a 70B and 4 of the 135M. W8 runs against `Q8_0` and W4 against `Q4_K_M`, which takes the faster of its two kinds of attention.
Our side has its checksums on. `scripts/compare-with-llama-cpp` makes the table. The machine was a Zen 5 that was **shared and very busy**
(a load of 50 to 70 on 32 cores), which probably hurts llama.cpp's barriers more than it hurts us.

conda-forge's llama.cpp (9222) has no AVX instruction at all, so beating it would have meant nothing. Its programs were run on the ggml that
`crates/ggml` pins, compiled with AVX-512 VNNI or with AVX2, and with repacking, tinyBLAS and OpenMP. It gives sensible text that way.

| model | instructions | weights | load | `exact` | llama.cpp | times |
| --- | --- | --- | --- | --- | --- | --- |
| 1.7B | VNNI | W8 | 1x512@0 | 4,533 (3,935 to 5,078) | 604 (564 to 669) | 7.50 |
| 1.7B | VNNI | W8 | 32x1@128 | 2,938 (2,746 to 3,527) | 538 (434 to 569) | 5.46 |
| 1.7B | VNNI | W8 | 1x1@128 | 322 (293 to 392) | 177 (143 to 196) | 1.82 |
| 1.7B | VNNI | W4 | 1x512@0 | 5,247 (5,028 to 5,352) | 1,353 (1,052 to 1,477) | 3.88 |
| 1.7B | VNNI | W4 | 32x1@128 | 3,581 (3,498 to 3,631) | 803 (796 to 988) | 4.46 |
| 1.7B | VNNI | W4 | 1x1@128 | 568 (512 to 697) | 345 (298 to 391) | 1.65 |
| 1.7B | AVX2 | W8 | 1x512@0 | 1,173 (851 to 1,187) | 695 (648 to 698) | 1.69 |
| 1.7B | AVX2 | W8 | 32x1@128 | 935 (921 to 1,178) | 529 (442 to 582) | 1.77 |
| 1.7B | AVX2 | W8 | 1x1@128 | 419 (301 to 445) | 213 (209 to 219) | 1.97 |
| 1.7B | AVX2 | W4 | 1x512@0 | 1,546 (846 to 2,057) | 696 (681 to 741) | 2.22 |
| 1.7B | AVX2 | W4 | 32x1@128 | 1,507 (1,335 to 1,520) | 608 (600 to 650) | 2.48 |
| 1.7B | AVX2 | W4 | 1x1@128 | 546 (501 to 573) | 309 (304 to 333) | 1.77 |
| 70B | VNNI | W4 | 1x512@0 | 738 (729 to 769) | 185 (170 to 191) | 3.98 |
| 70B | VNNI | W4 | 32x1@128 | 704 (532 to 715) | 152 (146 to 163) | 4.64 |
| 70B | VNNI | W8 | 1x512@0 | 547 (360 to 779) | 92 (54 to 102) | 5.97 |
| 70B | VNNI | W8 | 32x1@128 | 417 (311 to 509) | 62 (49 to 96) | 6.67 |
| 70B, on a quiet machine with AVX2 alone | AVX2 | W4 | 1x512@0 | 157 (134 to 174) | 93 (92 to 96) | 1.68 |
| likewise | AVX2 | W4 | 32x1@128 | 199 (199 to 206) | 87 (81 to 88) | 2.28 |

A load is sessions x rows @ position: `1x512@0` is a prompt, and `32x1@128` a step of 32 streams.
The 135M had one round only, with the first version of the kernels: 3.6 to 5.1 times for prompts and 32 streams with VNNI, and 1.9 to 2.8 with AVX2.
Its one stream had 1.1 to 2.0 times. **The 70B in W8 with AVX2 was not measured then:** the rounds did not end in the time that they had.
In that first round the 1.7B's one stream in W8 had 0.88 times, which led to the changes below.

A later run on three cores, at a load of 80 to 115, gave these rows a second. Its 70B had one layer.

| | a prompt: `exact`, llama.cpp | times | 32 streams | times |
| --- | --- | --- | --- | --- |
| 1.7B, VNNI, W8 | 3,141 (3,120 to 3,334), 376 (372 to 396) | 8.36 | 1,864 (1,301 to 1,873), 308 (304 to 336) | 6.06 |
| 1.7B, VNNI, W4 | 3,610 (2,931 to 3,855), 807 (785 to 1,163) | 4.47 | 2,526 (1,775 to 2,738), 590 (552 to 807) | 4.28 |
| 1.7B, AVX2, W8 | 698 (697 to 746), 385 (373 to 390) | 1.81 | 700 (573 to 741), 328 (327 to 335) | 2.13 |
| 1.7B, AVX2, W4 | 1,287 (1,001 to 1,475), 802 (520 to 822) | 1.60 | 1,091 (890 to 1,497), 632 (489 to 676) | 1.73 |
| 70B, AVX2, W8 | 175 (160 to 274), 83 (81 to 137) | 2.11 | 170 (164 to 183), 121 (88 to 133) | 1.40 |

## The rooflines

**Arithmetic.** `examples/roofline.rs` gets 3,000 to 3,500 GOP/s from four cores when they are not disturbed. A prompt of the 1.7B gets 1,600 to 2,300,
and 72% of its time is in the inner loop. The rest is rounding, the gate, attention and expanding W4, none above 4% by itself. The 70B's stage gets 2,500 in W4.
At position 4,096 the 135M spends about half of its time in the products' loop and a fifth in the softmax.

**Memory.** Two yardsticks disagree, and the goal was 80% for one stream.

- The same threads only reading the same weights in place of the products, alternately call by call: the 1.7B reaches 95 to 100% of that in W8,
  and 84 to 94% in W4. With AVX2 it reaches 94% and 78%.
- `examples/roofline.rs`, whose threads each read their own share again and again, and never wait for each other: see the table. It swings between 44 and
  169 GB/s from one second to the next, and at the smaller sizes the L3 cache probably helps it.

| one stream, % of that | three pairs of runs at a load of 35 | three at a load of 60 |
| --- | --- | --- |
| 70B, W8 | 90, 41, 86 | 54, 54, 65 |
| 70B, W4 | 91, 78, 90 | 48, 43, 47 |
| 1.7B, W8 | 94, 89, 76 | 49, 38, 60 |
| 1.7B, W4 | 53, 51, 51 | 38, 20, 54 |
| 135M, W8 and W4, which fit in the cache | | 24 to 30, and 14 to 16 |

So the goal is met in most runs that have their cores to themselves, but not for the 1.7B in W4, not for the 135M, and not under load.
On one thread, two layers of an 8B in W8 ran at 33.7 GB/s against 34.2. No quiet machine with VNNI could be had.

### One stream again

**The second yardstick was wrong in two ways.** It ran seconds apart from the stage, while three cores' rate swung between 31 and 90 GB/s. And each thread read the same 27 MB again and again, beside an L3 cache of 32 MB.
`examples/roofline.rs` now alternates a token with one read of as many bytes, by threads that begin together, and gives the median of 200 such pairs.

| % of that read, on three cores at a load of 80 to 90 | W8 | W4 |
| --- | --- | --- |
| 1.7B | 88, 97, 86 | **73, 70, 73** |
| one layer of a 70B | 114, 112, 105 | 97, 108, 86 |

A stage can pass 100% since its threads take over each other's work, and the readers do not. So under load this yardstick is too kind. In a quieter hour, before the branch below was removed, the 1.7B in W4 had 84, 82 and 85%,
and 77% on one thread. Beside a compiler on the same cores it had 47 to 58%. **That goal counts as missed.**

Variants ran as processes that took turns call by call: the 1.7B in W4, on three cores of a very busy machine, in GB/s, three times.

| change | without | with | kept |
| --- | --- | --- | --- |
| no branch in a thin tile's loop, which had made the compiler spill | 23.5, 24.5, 15.2 | 23.1, 26.1, 16.0 | yes |
| `vpdpwssd` as one instruction, which the compiler had split | 30.2, 26.1, 29.6 | 35.2, 27.8, 32.8 | yes |
| a thin tile prefetches into the L1 cache, and not the L2 | 33.5, 30.4, 31.1 | 35.2, 27.8, 32.8 | yes: 15.4 to 16.1 on one thread |
| also prefetching the lines of groups, seals and scales | 33.6, 28.4, 32.1 | 35.2, 27.8, 32.8 | no |
| **all that was kept** | 22.9, 22.8, 14.6 | 23.1, 26.1, 16.0 | |
| the same with AVX2 | 17.9, 20.5, 12.3 | 20.1, 23.3, 13.3 | |

So the kernel gained 1 to 14% with VNNI, but nothing on one thread, and 8 to 14% with AVX2. W8 stayed within the noise. Prefetching 1, 2, 4, 8 and 32 KB ahead gave 24.1, 28.8, 30.4, 29.8 and 28.8, so it stays at 8. Prefetches that bypass the caches gained nothing.

## What each change gained

This machine's noise is a factor of two from one process to the next. So variants were compiled into one program and switched call by call,
unless a line says otherwise. Times are in ms, for the 1.7B on four threads with VNNI.

| change | before | after | kept |
| --- | --- | --- | --- |
| own threads in place of rayon's; one row of the 135M (alternating processes) | 0.40 to 0.45 | 0.22 to 0.27 | yes |
| the same and all that follows, on a quiet machine with AVX2 alone | 0.67 to 0.76 | 0.26 to 0.35 | yes |
| weights' checksum inside the loop, not in a second pass; one row, W8 and W4 | 3.86, 2.14 | 3.43, 1.88 | yes |
| prefetch 8 KB ahead, not a whole block; one row, W8 and W4 | 3.43, 1.88 | 3.27, 1.80 | yes |
| W4's steps worked out inside the loop; one thread, as a share of only reading | 76% | 89% | yes |
| a task of 512 rows, not 192; a prompt | 145 | 131 | yes |
| a task of 128 rows, not 512; a prompt through one layer of the 70B | 435 | 405 | yes: tasks are sized by bytes |
| the softmax's total in 32 bits, with the next line; the 135M at 2,048 (two processes on one core) | 245 | 212 | yes |
| each tile a function of its own, which ends AVX2's spills; 128 rows of W8 and W4 (likewise) | 504, 177 | 458, 185 | yes |
| prefetching while W4 is expanded; 16 rows | 5.2 | 5.5 | no |
| prefetching the next task's keys; 32 streams | 9.8 | 10.1 | no |
| prefetching the next tile's inputs; prompts of the 1.7B and an 8B | 145, 118 | 133, 124 | no |
| multiplying codes by their step in registers; 2, 4 and 8 rows of W4 | 2.73, 5.47, 3.90 | 2.61, 3.93, 3.64 | no: a third loop, for one size |

On the quiet machine, all later changes together left the 1.7B's prompts with AVX2 where they were: 479 to 520 ms before and 470 to 530 after in W8,
313 to 358 and 334 to 378 in W4.

**The checks' own cost,** switched off and on call by call: at most 2% for one row's weights, and 1 to 2% for the cache of 8 streams at position 1,024.
In a prompt it is lost in the noise, and 1% of a profile. With 3 to 32 rows, a second pass over weights and cache cost 6 to 11%. The cache and
expanded W4 have since lost that pass. W8 still has it from 3 rows on.

**Threads.** With rayon, each call began and ended with waking a thread, and a job waited for every thread that had taken part of it. Now the caller
works, and waits only for tasks that were begun. Helpers spin for 50 µs at most, and not at all between calls. A job under 128 KB stays on the caller.

## Wrong guesses

- That a checksum pass over a block still in the L1 cache would be free. It is quick, but memory stands idle meanwhile.
- That gaps in prefetching explained all of the small batches' time. Closing two more of them gained nothing.
- That the compiler could be left alone. It gathered across blocks when encoding rows, halved the softmax's vectors for the sake of a 64-bit total,
  and put AVX2's additions off until it ran out of registers. Each needed a nudge, which a comment marks.
- That bytes with even steps would do between stages. Gemma 3 had a KL of 0.178 over eight stages, and has 0.0066 with the square law in `rows.rs`.

## What holds it to the definition

`crates/exact/tests/cpu.rs` runs every instruction set that the machine has: seeded stages on 1 to 7 threads, flush-to-zero, a layer of the 1.7B,
4,200 positions, and rows of 65,536 extreme bytes. `src/cpu/tests.rs` plants one fused multiply in the rotation, which the same seeds catch, and flips
bits in weights, cache and constants. Both kinds of NEON passed all of it under qemu, as `scripts/other-processors` runs it. That is not in CI, where it would
take minutes. **NEON has never run on a real processor,** so its speed is unknown, and nothing was timed on Intel.

## What is left

- W4 with 3 to 8 rows, as with drafts, takes 1.5 to 2 times as long as reading its weights.
- One session's attention is divided by heads only, so a model with few heads cannot use many threads at a long context.
- The last page is multiplied whole, however few of its positions are filled.
