# A guard with one copy of the weights

## The problem

A home card corrects no errors in its memory, and in `exact` one flipped bit is a hit. So the guard loaded everything twice and ran both copies.
On an H200 that doubled every time (5.75 ms for a stream's token in ten layers of a 70B, against 2.87), and it doubled the memory: two stages of a 70B in W4 took 18 GB of a 24 GB card.
The goal was one copy, and at most a tenth more on a trip.

## The options

| | covers | costs | |
| --- | --- | --- | --- |
| A second pass after the rows have left, and the signature after it | a step's values. The weights and the cache need checksums besides, since both passes would read the same flip. | half of the card's capacity, and signatures that travel apart from their rows | not built |
| Checksums on products alone | the matrices and the sums | little | Norms, rounding and attention are not linear, and have no checksum. |
| Reading all weights again for a checksum | what has flipped for good | a second pass's time | not built |
| **Each row twice in one batch, and checksums on products** | all three | twice the cache, and twice the arithmetic, which a short step has to spare | **built** |
| The same with one product, and only the rest done twice | all three | a long prompt would cost little more | Both GPUs' pipelines would have to know of twins. Not built. |

A short step only waits for its weights: 16 streams had taken 3.17 ms where one took 2.87. And a prompt crosses home lines in chunks of 8 to 16 rows, which are short steps too.

## The design

- **A row's *twin* is one more row of the batch,** with pages of its own. So it shares no value of the step and none of the cache, and no kernel knows of it.
- **Twins share the weights, so each product is checked.** The results, each times an odd factor, must add up to the input's product with one stored row. That tests the weights as they were multiplied, whether they flipped in memory or on their way.
  CUDA takes one more launch for each product, which left its tuned kernels untouched. Vulkan's products write no sums, so they add their share themselves.
- **Each line has a balance of its own.** With one for all, a flipped weight would hide whenever its column's inputs add up to zero.
- **Scales, biases, gains and the table of turns** are read again after each pass. They are about a thousandth of the bytes.
- The checksums are always on, as the processor's are. So a card with `--guard off` now notices damaged weights too.
- **The processor runs the twins in a second pass.** Its checksums are of memory and not of results, and it expands W4 once for all rows, so a flip there would reach both. It keeps one copy too, but its guard, which is off by default, still halves its speed.

**What both twins share unchecked:** the kernels' code, as before, and a vector of floats that is misread once and is right again when it is checked.

## Planted flips

`hearthmesh_exact::flips` flips one bit between two launches, in each buffer of a stage in W8, one in W4 and a head. Tables of addresses and mixtures of experts are left out.

| under emulation | harmless | pass repeated | pass failed | device gave up | **wrong** | wrong without twins | without products' checksums | without vectors' |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| CUDA | 230 | 55 | 7 | 48 | **0** | 31 | 75 | 98 |
| Vulkan | 159 | 21 | 8 | 59 | **0** | 21 | 130 | 116 |

A buffer gets further flips until one makes the device give up, so the last columns come of more flips. The processor's weights and caches have their own planted flips, in `cpu/tests.rs`.

## What it costs

**No card could be had, so the goal of a tenth is not shown.** `ptxas` 12.4 assembles the two new kernels for all three generations, with no spills. `scripts/check-gpu` plants the flips on a real card, and times the guard on both devices.

- **Calculated from the H200's figures:** twins add at most 10% to one stream's pass in W8 and 17% in W4, which is what 16 streams added. Forty further launches may add 5 to 10% [guessed].
  Passes are 91 ms of a trip of 604, so that would be 2 to 4% of it, and 6 to 10% of a trip of 250 ms.
- **Timed on a processor in a card's place,** as two sessions in one pass against one: `cpu_speed 4 best 1.7b:3 w4`, twice, on quiet cores with AVX2. One row took 2.0 ms and with its twin 2.5 to 2.6; five rows 4.5 to 4.8 and 7.1 to 7.2; 32 rows 21 to 23 and 42 to 43.
  Over eight stages that is 2% of [a trip](fewer-lines.md#where-the-time-goes) with no drafts, and 6% of one with four. It is a small model's stage, without a card's checksums, so it does not show the goal.
- A batch that is bound by arithmetic still takes twice as long. Vulkan has no tensor cores, and gets there soonest: a step of five rows and their twins already takes its kernel for prompts.
- A card holds the weights once, and the caches twice. Two stages of a 70B in W4 now leave about 14 GB of a 24 GB card for caches, and not 5.
- On the processor the guard still takes 1.8 times as long ([measured](audits-from-tokens.md#audits-have-no-guard)).
- Loading computes each matrix's further row on the processor, which reads every weight once more. That was not timed.
