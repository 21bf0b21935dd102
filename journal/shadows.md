# A noise bound for any transformer

The stand-in's bound follows its formula, and a transformer has too many formulas. The starting design proposed shadows: the reference, rounded as the
class rounds, on a grid shifted at random. [docs/noise-bound.md](../crates/audit/docs/noise-bound.md#language-models) has the result. Below, *r* is an honest row's error
over the larger of the usual error and the worst shadow's. The bound is at *r* = 4.5.

On ordinary inputs the first version (fe1f652) was right at once: `transformers` had a median *r* of 0.6 to 0.8, and at most 1.8. Every change since came from an
input or an engine that broke it.

| what broke it | how far | the change | after |
| --- | --- | --- | --- |
| Input bits chosen by gradient, so that rounding the input errs where the stage is most sensitive. The dither moves only an eighth of the values, and did not help | *r* = 6.0 | Half of the shadows keep the class's own grid, so they are steered too (99fa83b) | 1.9 |
| Tiny rows in `fp16` | *r* = 43 | Shadows have denormals (99fa83b) | 1.0 |
| `fp32` with llama.cpp's angles, each made from the one before, at 2,000 rows of Gemma | *r* = 19 | A quarter of the shadows step their angles in the same way, at 0.8 of the error (99fa83b) | drift 0.5 to 0.8 |
| Tiny rows through ggml's `q8`, whose steps are `f16` | drift 14 | So are the shadows' (3373b9e) | 0.75 |
| Tiny rows through ggml's table of GELU, in `bf16` | drift 1.6 | Shifted shadows underflow as `f16` does (c1d023a) | 0.38 |

Three of the five were known only by running a kernel that we did not write, or by imitating it line by line. A new kind of kernel may bring another. The self-test is there for that.

A wrong guess: that llama.cpp's angles err by the rounding of their ratio, compounded. Shadows with that error left *r* at 10. It is the rounding of each
product that counts, and it differs from position to position.

## Rows that tip over

The worst input left has a row on the edge of becoming an attention sink. Its error has a long tail: a median of 6 usual errors, and 44 once in a thousand.

We expected *coarse* shadows to find such tails: a bit or two less, and their errors divided by as much. They were built (c1d023a) and removed (7f2ede0). From 3,000 runs
of the built-in engine and 960 shadows on that input, drawing sets of shadows at random:

| shadows | chance of a hit |
| --- | --- |
| 12 ordinary | 9.8 × 10⁻⁴ |
| 8 ordinary, 8 with one bit less, 8 with two | 1.2 × 10⁻³ |
| 24 ordinary | 3.8 × 10⁻⁴ |
| 48 ordinary | 1.1 × 10⁻⁴ |

Coarse noise pushed the rows off the edge, where they are calm. More ordinary shadows cost an honest hop nothing, and widened the usual row's bound by about a tenth.

We also tried 12 shadows for the published bound, with more only in an audit. A push of 1.1 times the published bound then went unpunished, which promise 2 forbids.

## The two limits

The promise caps the row's limit near 8 × 0.6. The mean's limit of 2.5 lies between the worst honest mean (1.15) and the least for 6-bit weights in `bf16`
(3.2, Gemma). A window of 32 rows was chosen over the whole session because `forget` alters nothing before row 68.

## Evidence on another machine

Rounding is chaotic, so another order of summation gives in effect other shadows. As a pessimistic stand-in for another processor we changed the seed: of 4,608 rows' limits, one
grew by more than 1 / 0.6, and 1% by more than 1 / 0.77 (at c1d023a). Hence the margin of 0.6. A second kind of processor was not tried.
