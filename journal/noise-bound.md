# A noise bound that cannot be framed

Arithmetic repeats itself. One input on which an honest machine leaves the bound, sent until it is drawn three times, convicts that machine. So the bound must
hold against somebody who knows the victim's every rounding, and for `fp16` and `bf16` it may be only 4 times the usual error.
[docs/noise-bound.md](../crates/audit/docs/noise-bound.md) has the result.

## The options

The worst honest drift that the search found; above 1, an honest volunteer can be framed. The first line is the starting design's figure.

| option | fp32 | tf32 | fp16 | fp16-acc16 | bf16 |
| --- | --- | --- | --- | --- | --- |
| error relative to the output: 230 to 390 times its usual size where branches cancel | | | | | |
| the first estimate alone (a503346, 600 trials of 20 rounds) | **1.97** | 0.51 | 0.81 | **1.24** | 0.86 |
| that, widened to twice the error of some shadows (f51e543; the same trials) | **1.08** | 0.51 | 0.65 | 0.67 | 0.75 |
| today's estimate alone, on each trial's best row (a61e530, 7,000 trials of 100 rounds) | **2.86** | 0.70 | **19.01** | **2.44** | **1.52** |
| **that, with the reach of steered roundings** (the same trials) | 0.48 | 0.42 | 0.70 | 0.56 | 0.73 |

**The estimate alone** needs no product of its own, since a squared weight is replaced by what its row's and column's norms predict. That is why an audit can
afford it. But it takes roundings to be independent. Each input value is one term of every sum in the first product, so an attacker follows the victim's order
and picks, term by term, the value that rounds the worst way (`lab/src/attack/sums.rs`). Gains then add up where noise would cancel.

**Shadows** emulate a few orders on the same input, and widen the bound where they err. That works only if a shadow rounds as the victim does. Steered sums
hurt one order and leave the others alone, and there are too many orders to emulate. The widening also held in every direction, so a cheater could use it too.

**The reach** (1cb499f) asks what lined-up roundings could do along the error that was seen, whatever the order. A random error points where the block amplifies
little, so it gains next to nothing, and the bound stays tight against it. It costs 50 to 100 times the first pass, so it is computed only for doubtful rows.

Today's estimate alone fails by more than the first did, for two reasons. It is tighter, and the normaliser's rounding has moved out of it: that is the 10 and more
of `fp16`, where a mean square near epsilon is a denormal.

## Constants

*k* began as 16 for `fp32` and 13 for `fp16-acc16`, and became 13 and 11 (0a6d748). Kernels that sum in small blocks have a drift of 0.054 to 0.062 even now,
which is close to the design's 20 times. For `fp16` and `bf16` there is no choice: fused kernels are at 3.7 times. The reach's gain on a term is what the best of so many
tries can give. Its gain on hidden units and its headroom (1.25 at first, 1.35 since 0f9fc2b) are judgements, which only the search holds up.

## What went wrong

- **Narrow rows.** The norm of 16 errors strays much further from its mean than that of 256. *k* now grows as rows narrow (0a6d748), and fewer than 16 values are
  refused (4317224).
- **Denormals in split sums.** PyTorch lets a GPU split an `fp16` sum and store the parts in 16 bits. I expected the margin to absorb that, and on ordinary rows it
  does (0.75), since parts are smaller than the whole. But a denormal's rounding does not shrink with the value. With eight parts and tiny inputs, 8 of some
  4,000 rows were beyond the bound, the worst at **1.44** (e0f265d). Such sums now count as stored eight times (a61e530), and the worst of those recordings is 0.75.
  The medians and worst rows of the shared recording did not move in three places.
- **A first test of that could not fail.** With the stand-in's weights other roundings hide the effect, and the old bound passed. With weights a sixteenth as large, it
  reaches 1.33.
- **Rows of one size.** A constant row under biased weights gave `fp32` 0.50, where all else gave 0.2. Epsilon leaves each normalised value just short of a round number, and
  a running sum can drop that shortfall at every step. I feared a hole, and made it an attack of its own (`Level`). It breaks the estimate, but the reach already held it.
- **Weights that a class must round** were taken on trust. `init --model` now refuses them (4317224).

## What is missing

A real GPU. No machine was free on any try, so the parts of the scripts that need one have never run. The imitations of tensor cores in `scripts/record.py` share no code with the emulator, but they
share its beliefs about what the hardware does.
