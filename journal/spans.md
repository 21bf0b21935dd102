# Catching a split push without guessing the split

Two `bf16` neighbours who pushed the even and the odd channels, at 0.84 and 0.82 and in a fresh direction each time, served 4,120 answers side by side. Our tests of spans looked at the cosine
between two errors, less their parts along the input and the branch. That is zero for this split, and for `scale`. Any test of direction has such a blind spot, so the new one looks at size (`2a399a5`).

## Sum the errors, or run the reference again

| option | cost | why, or why not |
| --- | --- | --- |
| the reference from the first hop's input through both | a second pass for each pair in doubt, on a language model over the whole session | not built: it needs a second allowance, for what the later stage does to honest noise on hard inputs |
| **the sum of the scaled errors that the audit has** | reading a hop of 8 rows takes 3.4 µs in all, beside 35 µs to measure it | chosen; `campaign splits` holds it against the first, in its column "together" |

On the benchmark, auditors are 22% of 0.81 ms of trusted CPU for each request, so by that ratio the test adds about 2%. That is an estimate: we did not compare two drills. The machine was shared.

## The limits

The gap is narrow. These are honest hops with dither, on normal rows, as the median and the 99th percentile of 200 requests of 1 to 16 rows. "Added" is what the sum has beyond its largest part.

| machines | one hop | a pair's worst row | added there | a triple's worst row |
| --- | --- | --- | --- | --- |
| `fp16`, drawn at random | 0.37, 0.42 | 0.57, 0.67 | 0.39, 0.46 | 0.69, 0.79 |
| `bf16`, nothing fused | 0.47, 0.64 | 0.80, 1.01 | 0.51, 0.68 | 0.94, 1.19 |

Two colluders are together at the bound from about 0.62 each. So one limit for the worst row would not do: the mean over rows gets the tight limits, and a single row 1.25 times those. The limit on the sum began at 0.9, where rows split at 0.85
(together 1.01) were parted in 2 of 5 pools; at 0.85 it is all 5.

`--example honest_cases` made no separation in 480,000 hops of mixed classes, nor in 240,000 of the noisiest ordinary `bf16` machine, on every kind of input, crafted ones included. Unfused 16-bit neighbours can show an excess,
on rows whose squares overflow above all. They are then parted, and keep their work.

## One loud volunteer

A lone volunteer at 0.95 is beyond the limit beside any honest `bf16` one. Parting it from each in turn would unseat honest volunteers without end, and since nobody is kept from more than half of a stage, it would also undo its separation from a real partner.
Ignoring such pairs would miss a split of 0.95 and 0.4. So a lopsided excess parts a pair only if neither is yet kept from anyone on that side.

Parting a pair does not stop either from going on alone. In a drill of `split-pushes.toml` the `scale` partners were parted, and each still altered 2,600 answers, inside its own bound.

## Language models

`--example language_signs` runs all eight stages on ggml's kernels, in each class, with dither, on prose, one repeated token and random tokens. The first run had 7 joint excesses in 420 honest `q8` pairs of SmolLM2. We had made two mistakes.

- We tested single values, as the stand-in's bound does and a transformer's does not (`6c22f6c`).
- An audit runs shadows only until a hop is cleared. On a hard input, honest neighbours both sat just inside a bound that one shadow would have widened. A hop above 0.55 of what its mean may be now gets that shadow (`16533a3`).

After both, and with a tighter bound, there was no joint excess in 4,410 honest pairs of SmolLM2 and Gemma, and 9 lopsided ones, all on a repeated token. Two neighbours at 0.8 showed a joint excess in 29 of 30 sessions, in every class. The odds of the
older test of spans averaged at most 0.044, where its null allows 1. Sessions had up to 64 rows, nobody searched for worse prompts, and `transformers` was not run as a neighbour.
