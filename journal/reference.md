# The reference of a language model

Auditors need a transformer's stage in `f32`, on one thread, with a way to alter each operator's result. Gateways need the head for every token.

## What computes it

The plan was candle's tensors. Its thread count is one setting for the whole process, and its quantised products go through one shared pool, which does not suit many audits
at once. So the products call `gemm`, which is what candle calls, and candle only dequantises. Norms, rotations and the softmax are a few lines each.

There is one forward pass (`layers.rs`). A family's file says only how it departs from it, and a `Machine` sees every result. Shadows, calibration and the lab's cheats are all machines,
so the shipped crate has no cheat but `with_weight_bits`.

Against `transformers` in `f32`, from tokens to log-probabilities, it is off by at most 0.00007 nats: on SmolLM2 and Gemma 3 at 700 rows, and on small random Llama 3, Qwen 2,
Qwen 3 and Gemma 3 files. Of Qwen, no trained model was to be had.

| on a quiet machine | SmolLM2 | Gemma 3 270M |
| --- | --- | --- |
| splitting and calibrating, 2 cores | 1.4 s | 1.5 s |
| stage 3 of 8: 56 rows; 2,000 rows | 28 ms; 860 ms | 29 ms; 440 ms |
| the head: 1 row; each of 8; each of 64 | 4.2; 1.0; 0.6 ms | 17.5; 5.4; 3.2 ms |

Splitting a file of 760 MB took at most 475 MB of memory in 2 stages, and 320 MB in 16. Nothing larger was tried.

## The head

For SmolLM2's 8-bit head, on a shared machine:

| way | 1 row | 8 rows | 32 rows |
| --- | --- | --- | --- |
| candle's quantised product | 8.3 ms | 31 ms | 109 ms |
| a copy in `f32` (113 MB) | 18 ms | 42 ms | 47 ms |
| dequantising 16 rows at a time, reading ahead, then `gemm` | 6.6 ms | 13 ms | between 20 (16 rows) and 53 (64) |

The last is exact, so it needs no second pass. Other quantisations dequantise too slowly; for fewer than 12 rows they use candle's product, and the 256 likeliest tokens are scored again.
Merely reading the head takes about 2 ms, so a kernel on 4-bit weights might halve a lone row's cost.

## The model's id leaves out the calibration

Calibration's last bits depend on the processor. If the id covered them, `evidence check` could not work from the original file on another machine. No honest volunteer
depends on the calibration, since shadows widen whatever it makes too narrow.

## Our own GGUF reader

candle's writer wants all of a file's tensors in memory, and its reader decodes every token of the vocabulary. Ours keeps both as slices of the mapped file, so a split is a copy of bytes.
