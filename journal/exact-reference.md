# A reference with the same bits everywhere, and the class `exact`

## The problem

Every noise bound had been used to frame somebody, and inside the `q8` bound a volunteer could dictate an answer. A class with a bound of zero
needs a reference whose bits depend on nothing but the session. Ours did not: `gemm` chose its order of sums by the processor and the number of rows, attention
summed over whichever rows its block of queries saw, angles came from the system's `sin`, and the head had a rough path for few rows.

## The product

Each result is 16 running sums of fused multiply-adds, added in a fixed tree (`product.rs`). `pulp` supplies the vectors: AVX-512 makes one pass over a tile,
AVX2 two, NEON four, and a processor with none sixteen. No crate that we found promises such an order.

One running sum for each result is the other order that vectorises. It was not built: it wants the weights transposed, so every auditor and gateway would keep a private
copy of files that are now mapped and shared. Attention uses the same kernel, with each position's value in the lane that its position gives.

The old reference kept up to 512 MiB of unpacked weights, since candle unpacked them slowly. With our own unpacking, which vectorises, a tile is unpacked into the
processor's cache for each product and nothing is kept. That also removed candle and `gemm`. The `gguf` package is the witness for all 12 types.

The first version left the tree and the unpacking to the compiler's own vectoriser, which made a maze of shuffles of one and scalar code of the other. A row of
SmolLM2's head took 37 ms, and 512 rows of `tiny` 29 ms; with `wide`'s types in both places, 7.5 and 6.6.

Milliseconds on one thread with AVX-512, before (78f843c) and after; the least of several tries, side by side on a busy machine:

| rows | 4 layers of SmolLM2 | 2 of Gemma 3 | 2 of `tiny` |
| --- | --- | --- | --- |
| 1 | 5.5, 2.1 | 3.7, 2.4 | 0.02, 0.04 |
| 32 | 40, 12 | 26, 10 | 0.33, 0.28 |
| 128 | 45, 42 | 37, 33 | 1.13, 1.06 |
| 512 | 261, 200 | 146, 161 | 6.2, 6.5 |
| 4,096 | 3,934, 3,551 | 1,189, 1,430 | 191, 219 |
| 128, a `bf16` shadow | 54, 49 | 39, 45 | 1.00, 1.31 |
| the head, 1 | 6.9, 4.1 | 38, 31 | |
| the head, 32 | 30, 22 | 211, 147 | |

So the worst is 0.76 of the old speed, but for a lone row of `tiny`. Unpacking was not fused into the product: a tile of 4,096 weights stays in the nearest cache, and one kernel is easier to trust.

`tests/language/bits.rs` pins the hashes, and runs itself again with AVX2 and with no SIMD in the products. `scripts/other-processors` runs the same under qemu, where all the code is
affected: as an arm64 program, built by another version of Rust, and on an x86 with only AVX2 and one with no FMA.

## The default

`cargo run --release -p hearthmesh-engine --example speed FILE THREADS`, in milliseconds, for the first of 8 stages. The machine was busy, and ggml was built for AVX2 as it is by default.

| model, threads | class | a prompt of 128 rows | a step of 1 session | of 32 |
| --- | --- | --- | --- | --- |
| SmolLM2, 1 | `q8` | 112 | 1.0 | 37 |
| | `exact` | 38 | 2.5 | 19 |
| SmolLM2, 4 | `q8` | 46 | 1.0 | 18 |
| | `exact` | 27 | 2.6 | 17 |
| Gemma 3, 1 | `q8` | 89 | 1.3 | 30 |
| | `exact` | 45 | 3.8 | 20 |
| Gemma 3, 4 | `q8` | 36 | 1.2 | 12 |
| | `exact` | 33 | 2.6 | 12 |

Each is the least of four runs, which differed by a factor of two and more.

The rule was half the speed of `q8` in batches, so `exact` is the default on a processor. A lone stream is where it loses.

## A bit that flips

The design had a volunteer reread its weights when it hears of a hit. But a flipped weight spoils every hop, and in quarantine all are checked, so the verdict could come before the news.
A test every few seconds has the same gap. Instead every pass carries two rows with a known answer, through the very weights that it uses. The figures above include them.
A fault in one session's KV cache, or in one operation, is not seen this way; that is why one hit does not convict. The stand-in, which only tests run, carries no such rows.

The known answers that are checked at the start are in the pool file, not the manifest, since the stand-in has no manifest.

## `--check-hops`

Running the audit would not be safe by construction, since an auditor's shadows are secret. So a step is kept only if each row is within half of the bound as it is before any shadow.
That takes the reference of every step, so the option is never faster than `exact`, and a volunteer that wants only safety should declare that.

## Long sessions

The self-test stopped at 584 rows, and passed a backend whose positions stopped at 4,000. A backend has to compute a whole context to be tested on its end, so no trick makes that cheap. The longest session
is therefore as long as a budget of products allows, and is judged by medians, without shadows; only `fp32`, whose angles need them, may take an audit.
SmolLM2's whole context took 49 to 84 s of CPU on a busy machine, and 10,802 rows of Gemma 52 to 170 s. That is bearable for `self-test`, but not at every start, which gets a quarter of the budget.

Room in the caches was set aside for 8,192 tokens of an answer, but a chat with no `max_tokens` could go on to the end of the context. Now 8,192 is that default, and a larger `max_tokens` is set aside whole.
