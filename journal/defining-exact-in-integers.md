# Defining `exact` in integers

**Problem.** [`exact` in `f32`](exact-reference.md) fixes the order of every sum, so no GPU can run it fast, and on a processor it is up to five times slower than llama.cpp.
Integer sums are the same in any order. The starting design had a prototype of one Llama block with heads of 128 and rows that are multiples of 128. A definition has to cover every family, any bytes from a hostile neighbour, and every device's oddities.

It was written before any kernel, as `crates/exact/src/definition`, together with the interface of a device and the check that holds one to it. The three devices and the converter were then built against that at the same time.
These choices were made by reasoning, unless a figure is given.

| question | chosen | rejected, and why |
| --- | --- | --- |
| Rows of 576 or 960 values, and heads of 64 or 96 | Mix in blocks of the highest power of two that divides the length, up to 128. | Padding to 128 adds 11% to the 135M's products. |
| Llama's adjacent pairs and the others' halves | Halves only. Conversion permutes the rows of queries and keys. | Two pairings in every kernel. |
| Families | One layer with optional parts: biases, norms on heads, norms after branches, a window, two activations. | Interpreting the `f32` reference's chain of operators, which would stop a kernel from fusing them. |
| Sines and cosines | Computed on the host in `f64` by `libm`, and given to the device. | A device's own differ in the last bit. |
| A block's scale between stages | The upper 16 bits of an `f32`, rounded up: 8.5 KiB for a row of a 70B. | A whole `f32` makes 9 KiB, which is all that a hop may cost. `f16` overflows on huge channels. |
| Hostile bytes | Every byte pattern decodes to tame values, so nothing is ever invalid. | Validation, since each role would have to refuse exactly the same inputs. |
| Hostile weights | `Stage::check` bounds every stored number, so that nothing overflows and no denormal decides a bit. | Defining infinities and NaNs, on which Vulkan promises nothing. |
| The KV cache | Pages of 64 positions, which the caller deals out. A kernel knows no sessions. | Sessions in each kernel: booking, rewinds and shared prefixes would be written three times. |
| The embedding | The same rows as between stages, one for each token. | A third format of weights. |

## A wrong guess

Rows between stages were first evenly spaced bytes, as the design had them, on the strength of SmolLM2's figures. Gemma 3 has channels that are a thousand times their neighbours, and those erased the other 31 values of their blocks.
A byte `q` now stands for `q·|q|`, at the same size. [The converter's entry](converting-models.md) has the figures.

## How a device is checked

`conformance::check` draws a shape whose sizes are seldom multiples of a tile, a stage with any family's parts and sometimes with weights at their limits, and rows among which are zeros, extremes, denormal scales and NaNs.
It runs them in random chunks and batches, with wrong guesses that are rewound, and a second time on pages that other sessions have left dirty. Every chunk must equal the definition's output for the whole session.
A pinned hash guards the definition itself, and its scalar functions, norms and attention are held to `f64`.

**Not defined in integers yet:** the sampler. It still takes the head's `f32` logits, whose bits are fixed.
