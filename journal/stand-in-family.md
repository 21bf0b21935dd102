# The stand-in as a family, and why it keeps the reach

The stand-in had a reference, an estimate of rounding, a fast first pass and a self-test, all its own. They were to go, unless the 49 kernels, the recordings and the
framing tests could not pass without them. [docs/noise-bound.md](../crates/audit/docs/noise-bound.md#the-stand-in) has the result. Times were taken on a shared, overloaded machine.

## Shadows, or the reach

Both are in 502c82a, on the common reference and calibration; `--example shadows_or_reach` runs them, and `stand_in/experiment.rs` names the settings. The shadows
there have the noise of running sums and of flushed denormals added. The attack steers the running sums of a kernel that adds one term at a time, as a plain C loop does, with
256 tries for each term. The best of 24 such rows was then sent 200 times, behind fresh dither.

| what widens a row's bound | bound ÷ honest error: `bf16` on normal rows, on outliers; `fp32` | steered `fp32` | steered `fp16-acc16` | hits of 200, in each |
| --- | --- | --- | --- | --- |
| 4.5 times the worst of 48 shadows, as a language model then had | **6.5, 6.8**; 14 | **1.94** | **1.41** | 200, 165 |
| twice the worst of 48 | 3.1, 3.3; 14 | **1.95** | **2.06** | 200, 200 |
| the same, with the usual error's multiple as wide as promise 2 allows | 3.1, 3.3; 19.6 | **1.37** | **1.47** | 200, 200 |
| the deviation of 64 shadows along the error that was seen | 3.2, **5.1**; 14 | **1.58** | **1.70** | 198, 200 |
| **the reach** | 3.1, 3.2; 14 | 0.48 | 0.55 | 0, 0 |

The 16-bit classes could live on shadows: the search reached 0.81 there. The two classes whose noise is that of their sums cannot. A steered row hurts one order of sums and
no other, and dither does not disturb it, since a last bit of a term is a fraction of a last bit of the sum. Such a row can look like any normal one, so a volunteer cannot
set it aside by its kind. Shadows with real running sums were [tried earlier](noise-bound.md), and reached 1.08.

The 49 kernels and the framing tests do not steer those sums. Of the 44 kernels that I scored bare, none left a bound from twice the worst shadow, but only with the reach's
allowances for the normaliser, flushing and overflow kept beside it. Without them `fp16.flushed` had 11, and `fp16.stored-sum` 521. So shadows would have saved
under 150 lines, lost the existing search, and, being random, raised the hits that convict from 3 to 24, and the draw from 15% of requests to 21%.

## What went

The `f64` reference, the estimate, the first pass, the envelopes, the second self-test with its climb, and its test for a steady direction, which only probes had relied on. The calibration
does the estimate's work: it clears nearly every honest row. The emulated hardware stays, and shares no arithmetic with the shadows or the reach. `Block` stays, with its two kinds.

| | before | after |
| --- | --- | --- |
| an audit's arithmetic, eight hops with cold caches (`--example traffic`, three runs each) | 0.89 to 1.02 ms | 2.05 to 2.12 ms |
| one row against the reach | 0.18 ms | 0.6 ms |
| bound ÷ median error on `data/cpu.safetensors`: `fp32`; 16 bits | 7.4 to 9.0; 3.2 to 3.7 | 8.1 to 9.7; 3.1 to 3.6 |
| the worst row of `scripts/record-all` | 0.75 | 0.82 |
| kernels that are checked, of 49 | 5 | 7 |

## What went wrong

- **Weights as `f32` made an audit take 4.4 ms,** mostly in waiting for memory. Kept as bytes, which they are in disguise, they give the same bits in half the time.
- **A reference rounded to `f32`** made an honest `fp32` error exactly zero on large rows. The bound adds the branch to the residual in `f64`.
- **I scaled the usual error by the branch.** Where low-rank weights cancel it, a recording reached 1.35. The hidden units are the better measure.
- **Calibrating on rows of size 1** counted the residual's rounding as the branch's. At width 64 the `fp32` bound was 28 to 35 times the honest error, and is now 17 to 22.
- **One gain for all roundings,** in place of the worst case for the normalised row, was 9 times the honest error on outliers.
- **Odd rows of random sizes missed ONNX Runtime's single-row kernel,** which climbs then pushed to 0.91 and 1.03. Each shape now goes alone, just above each power of two, and that kernel is checked.
- **At width 16 the search reached 0.89,** until the reach got the room that the usual error has in narrow rows. It now reaches 0.68.

The search of the final bound was shorter than [the first](noise-bound.md): 252,000 rows and 84,000 with 4,096 tries at width 256, 4,200,000 at width 16, 252,000 at 64, 4,200 at 1,024, and 33,600
on each other kind of weights.
