# Converting models to the integer arithmetic

`exact` in integers needs weights of its own: W8, or W4 at 4.25 bits, with smoothing and mixing folded in. The question was how to make them from
any served model without making it worse than the files that people run today. The goals were llama.cpp's `Q8_0` for W8, and its `Q4_K_M` with an
importance matrix for W4. The code is `crates/model/src/language/convert/`.

## Where it stands

**W8 misses its goal:** it loses about three times what `Q8_0` does. **W4 is level with `Q4_K_M` on the 1.7B,** within the error but not below it, and 13% worse on the 135M, where that file has 5.5 bits a weight.

| | KL from `f32` | median | same likeliest token | the layers' MB |
| --- | --- | --- | --- | --- |
| SmolLM2 1.7B, `Q8_0` | .00125 ± .00005 | .0004 | 98.6% | 1,712 |
| **W8** | .0043 ± .0002 | .0011 | 97.4% | 1,614 |
| `Q4_K_M` | .078 ± .004 | .016 | 90.7% | 971 |
| **W4** | .082 ± .004 | .014 | 90.6% | 938 |
| SmolLM2 135M, `Q8_0` | .00127 ± .00002 | .0010 | 98.3% | 113 |
| **W8** | .0029 ± .0001 | .0022 | 97.1% | 107 |
| `Q4_K_M` | .034 ± .001 | .024 | 90.1% | 74 |
| **W4** | .039 ± .001 | .024 | 89.9% | 61 |
| Gemma 3 270M from its `Q4_K_M` file, and measured against that in `f32`: `Q8_0` | .0030 ± .0001 | .0022 | 97.2% | |
| that very file, in llama.cpp | .0054 ± .0001 | .0039 | 96.0% | |
| **W8** | .0061 ± .0002 | .0041 | 96.2% | 101 |
| **W4** | .050 ± .002 | .030 | 89.2% | 59 |

The text is about 9,000 characters each of Python's `specialnames` topic, the GFDL, `argparse.py` and Perl's `TPJ13.pod`: 16 chunks of 512 tokens, whose second halves
are scored. Ours is `cargo run --release --example conversion_quality -- MODEL w4 text=FILE`, on the processor's integer kernel in eight stages. Theirs is
`llama-perplexity --kl-divergence` (build 9222) against its own `F32`, with an importance matrix from our calibration text. Calibration never saw the
text, but it has a passage of each of a contract and a manual, and **W4's constants were chosen on this same text,** in three trials, which flatters it a little.

On four cores of a busy EPYC, in single runs: W8 takes 0.1 s for `tiny`, 3 s for the 135M and 58 s for the 1.7B. W4 takes about 30 s and 5 minutes, with the text above as the held-out one.
llama.cpp's matrix and `Q4_K_M` took 20 s and 352 s, while our own runs shared those cores.

Earlier trials had simulated `Q8_0` at .0044 and .0075, and so had W8 ahead. The real program does far better than that simulation, on this text. The goal rested on that wrong figure.

## What was tried

### Rows between stages: the largest loss, and not in the weights

The first Gemma 3 came out at 0.178 in eight stages and 0.012 in one. Its residual stream has channels of 100 to 1,400 times the median, and
rows travel as bytes with one scale for 32 channels, so each such channel erased its 31 neighbours. SmolLM2's are 40 times, and 14,000 in a
session's first row, which is why trials on that family alone had shown only .001 to .002.

| W8, the built-in held-out text | 135M | Gemma 3 |
| --- | --- | --- |
| bytes on a straight line | .0071 | .178 |
| the same, with channels sorted by size, so that the huge ones share a block | .0100 | .083 |
| **a byte `q` stands for `q·abs(q)`** | **.0049** | **.0066** |
| both | .0059 | .0058 |

Sorting needs no change of the definition, and was the first guess. It only chooses which 31 channels are erased, and on the 135M it chose
worse than chance, so it was dropped. A stored scale for each channel should be better still, but every class and backend would have to know of it.
The square law changed two lines, and no layout.

### W8

Each input is multiplied by the fourth root of its column's mean square over its own. Rows are brought to one size first, or a session's first
row would decide alone. Queries and keys are balanced in the same way for each rotated pair, which changes no score. That is meant for Qwen 2, whose
keys are reported to have large biases; no real Qwen could be had, so only a test with planted keys shows it at work.

| W8 | 135M | Gemma 3, the built-in text |
| --- | --- | --- |
| all | .0029 | .0071 |
| without smoothing | .0047 | .0090 |
| without two bytes for huge inputs | .0031 | .0071 (it has none) |
| without the balance | .0030 | .0078 |

Where the rest lies, on the 135M. With every input in two bytes it has .0023, and with GPTQ on all eight-bit weights too, .0019. With the
source's own `f32` layers, so that only the embedding, the seven crossings and a generous head are rounded, it has .0009 (a quarter of the text), which is
most of `Q8_0`'s whole loss; llama.cpp in one process rounds no residual, and keeps attention in 16 bits. So conversion alone is unlikely to reach `Q8_0`,
and the next gains lie in the definition: finer rows, and finer attention.

Not kept:
- GPTQ and two bytes for the head: .0030 to .0026. It doubles the gateway's product, and GPTQ's sums depend on the processor, where W8 now has the same bytes everywhere.
- Two bytes for every `down`: .0043 to .0040 on the 1.7B, for a quarter more products.
- Taking the mean row out of the head: .0049 to .0051, on the built-in text.

### Where W8's loss lies on the 1.7B

One rounding at a time was simulated in NumPy, with the converter's smoothing, mixing and balance. The text was six pieces of 128 tokens, of which 672 positions were scored, so the shares are rough.

| only this is rounded | KL | share |
| --- | --- | --- |
| weights: queries, keys and values; attention's output, gate and up; `down`; the head | .00019, .00050, .00034, .00012 | 35% |
| inputs: of queries, keys and values; of attention's output; of gate and up; of `down` | .00016, .00019, .00049, .00031 | 34% |
| queries and keys in attention | .00047 | 14% |
| rows: the embedding; seven crossings; the last row and the head's input | .00004, .00025, .00019 | 14% |
| cached values | .00008 | 2% |
| their sum | .0033 | |

The guess was that one part would stand out. None does, and the factor of three has a plain cause. A mixed row is nearly Gaussian, and has one scale: its largest value was 3.6 to 4.1 times its root mean square for weights,
and 3.6 to 6.9 for inputs. Among the 32 Gaussian values that share a scale in `Q8_0` it is about 2.3. The error goes with the square of that. One scale for a row is also what lets a whole sum stay in integers, and so what makes the kernels fast.

| design that leaves the definition alone | most that it could remove | |
| --- | --- | --- |
| error feedback for W8 | 35%, if weights were exact | It gave 17% on the 135M, and W8 would no longer have the same bytes on every machine. |
| two bytes for every input | 34% | Twice the products. |
| mixing each head's values, folded into the two matrices | 1.5%: .00008 became .00003 | Simulated. |
| further rotations | next to nothing, but for two kinds of input | The other rows are at a Gaussian's 3.6 already. |

With exact weights and inputs, 31% would be left, which is about `Q8_0`'s whole loss. So no converter reaches that goal, and none of these was built.

### W4

GPTQ is done with one Cholesky factor and no inverse, by rounding the columns from last to first. A group's byte is not chosen before its codes, as
is usual: 32 candidates are each rounded with the feedback, in the lanes of a vector, and the cheapest is kept. `faer` does the products.

| W4 | 135M | 1.7B |
| --- | --- | --- |
| damping 0.1 | .043 | .112 |
| damping 0.4 | .042 | |
| and the last layer in W8 | .039 | .092 |
| that, without feedback | .052 | |
| that, without smoothing | .042 | |
| **damping 0.8, no input taken for under a tenth of the usual, and two layers in W8** | **.039** | **.082** |

A run of the 1.7B takes five minutes, so its changes were measured together, and not each by itself. Its mean is made by a few positions: for `Q4_K_M` too,
the licence, which the model seems to know by heart, loses up to ten times what the manual does. The higher floor under inputs does not help W8 (.0048 against .0043).
The two spared layers make the last of the 1.7B's eight stages about 60% larger than the others.

To see where eight bits would pay, each matrix's share of the loss was estimated once with PyTorch, from the gradients of sampled tokens. The guess was
that values and `down` matter most, as in llama.cpp's recipe. They do not: for each weight of the 1.7B, all kinds of matrix and nearly all layers lie within a
factor of about 2. The exceptions are the `down` matrices with huge inputs, and the last layer, with 12% of the loss in both models. So there is no search for a mixture.

The first damping, 0.1, came from trials that calibrated on text of the same sources as they tested. The built-in text has about 9,000 tokens, and the
1.7B's `down` has 8,192 inputs, so GPTQ pushed its errors into directions that only seemed unused. Two and a half times the text, with 48 KB of this project's documents and code (`calibration=FILE`), took the 1.7B from .086 to .083 (± .004) and the 135M from .038 to .036, at the same damping and on a new cut of the same four texts. That nearly doubles the time, and was not kept. A 70B's `down` has 28,672 inputs.

## Other decisions

- **Refusal.** The limits are 0.05 for W8 and 0.3 for W4, on about 1,100 held-out tokens at most. Gemma's first 0.178 was caught so. `tiny` is random and 128 wide: it passes in W8 (.02) and is refused in W4 (.5).
- **The files** keep the norms' gains apart from the smoothing, so that `ordinary` can give back a usual model whose rows have their usual sizes. The reference, ggml and the noise bound need no change for it.
- **The text** is frozen in two files, since a page that was included from `docs/` would change models' hashes whenever it was edited.
- **Safetensors** are read as the GGUF that they would become. Gemma's are refused, since its tokenizer's scores are in a format that nothing here reads.

## What never ran

No model above 1.7B, so the memory and time of a 70B are unmeasured. No real Qwen, Llama 3 or 16-bit Gemma could be downloaded: Qwen 2 and 3 ran with random
weights only (under .002 in W8 and .08 in W4, in `crates/model/tests/convert`), and their and Llama 3's `tokenizer.json` never. So Gemma's W4 has no `Q4_K_M` to be held against.
No 4-bit SmolLM2 was measured as a source.
