# Faithful kernels could be framed

A plain C loop, an `f16` sum of squares and flushed denormals each passed the self-test, and each was then flagged by one user. The search of
[the bound](noise-bound.md) had missed them because it attacked our own emulator, which shares the bound's beliefs.
[docs/noise-bound.md](../crates/audit/docs/noise-bound.md) has the result. All times were taken on a shared, overloaded machine.

## How bad it was

I wrote 46 kernels before reading the bound (beec5e9), and scored each on 1,296 hostile rows with the old binary. 18 had a row beyond it, for nine reasons:

| what the kernel does | worst drift | now |
| --- | --- | --- |
| one running `f32` sum of squares | 1.98 | in the bound |
| running `f16` sums of squares | 22 | in the bound of `fp16-acc16` |
| stores that sum in `f16` | 146 | in the bound |
| flushes `f16` denormals | 227 | in the bound |
| a Newton step on `rsqrt` of infinity, also under `-ffast-math` | NaN | in the bound |
| multiplies first and normalises after, which overflows | infinite | in the bound |
| a variance that overflows | NaN | in the bound |
| `f16` operands or tables, with `f32` outputs | 172 | the self-test keeps tiny rows from it |
| adds each term to the residual | 2.26 | partly in the bound; the self-test finds `tf32` |

## The options

**Widen the bound by the worst case.** A sum of 256 squares can move the normaliser by 128 roundoffs. Allowing that on every row would let an `fp32` cheater shrink the branch
by some 30 median errors, by my estimate. But what an addition loses depends only on the term and the grid of the sum, so the worst over all orders can be computed from the row,
and on a normal row it is about a quarter of that. Shadows of a few orders would be tighter still, and would cover only those orders.

**Check every hop before signing.** This is the only design with a proof: the volunteer runs the auditor's code, so it knows of a hit before anybody else. It is four lines.
I did not make it the default, for two reasons. It hides a backend that tampers or breaks, from its owner and from the pool, and a backend is how anybody outside puts a cheater
into a pool to see it flagged (`tests/attacks/in_the_backend.py`). And a volunteer with a real model cannot afford it, so the stand-in would stop standing in. It is used where the self-test shows
that it is needed, and on request.

**Trust a range of sizes alone.** Absorption and lit units happen at size 1, so the self-test has to try shapes, and needs an answer when they fail. Sending such a backend nothing
would be a quiet expulsion of its hardware; it is checked instead.

## What it cost

| | before | after |
| --- | --- | --- |
| bound ÷ median error on the shared recording: `fp32`; `fp16` and `bf16` | 7.3 to 8.8; 3.2 to 3.7 | 7.4 to 9.0; the same |
| a random error that fits, normal rows | | the same, but `fp32`: 0.00017% to 0.00018% |
| a smaller branch that fits: `fp32`, `fp16-acc16` (`bf16` has 3.6%) | 0.00031%, 1.8% | 0.00052%, **3.7%** |
| rows on which an `fp16` volunteer may skip the block | a value above 256 | a root mean square above 16 |
| an audit's arithmetic (`--example traffic`, without and with dither, four runs each) | 881 to 978 µs | 954 to 1,027 µs |

Neither run left a row to the exact bound, which is all that was widened. Doubling what `fp16-acc16` may do along the branch is a real loss. I took it because that class says that its running sums are
in `f16`, and a cheater had as much already by declaring `bf16`.

## What went wrong

- **Dither itself framed.** With one value in eight moved, `bf16` reached 0.93 and a marginal kernel 1.11 (cd4c78d): on a row that a few values dominate, the coins can move them all. A budget for each
  row brought the first to 0.55. Moving half of the values, as first designed, raised the mean drift from 0.32 to 0.51, even with the moves taken out of the output. With them left in, `tf32` is at 1.9 on large rows.
- **Real engines add terms to the residual.** I took that kernel for a straw man, until the self-test cut ONNX Runtime's range at 2⁵. On single rows it reached 0.94, and PyTorch's `addmm` 0.67. My
  own attack had sent hardly any row alone. They are now at 0.71 and 0.50, which is all that 20 median errors have room for.
- **A self-test that asks only whether rows are inside is too kind.** A kernel that sat at 0.7 on every large row passed it, and the climb then found 1.03. Normal rows must now be under 0.55, and odd ones under 0.75.
- **A square divided by a width of 96** lies on another grid than the square does, and reached 1.18. Both grids are now tried. A kernel that scales its squares in some third way is left to the self-test.

No GPU was free on either of two tries.
