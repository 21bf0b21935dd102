# What attacks on the noise bound found

These figures are of version 1, on unconverted models.

## Honest hops

These are the kernels' own outputs, before the self-check. No proof rests on them.

| inputs | engine | hops | hits |
| --- | --- | --- | --- |
| ordinary prompts, both models, every class, before twins had real angles | built-in | 109,888 | 0 |
| the same | `transformers` | 17,400 | 0 |
| prose of 2,000 rows, likewise | both | 116 | 0 |
| the rows that once framed `q8` on 3 hops in 100 | built-in | 50,000 | 0 |
| 15 inputs found by gradient, on SmolLM2 and Gemma 3, in `q8` and `bf16` | built-in | 8,300 | 0 |
| two of those kinds, in `bf16` | `transformers` | 1,000 | 0 |
| the rows that once framed `fp16` on 3 hops in 100 | built-in | 50,000 | **4** |
| 8 inputs that line up angles, in `fp32` | both | 250 | 0 |

Five earlier versions of the bound fell to searches of minutes. Expect this one to fall too.

## Cheats

Of 8 sessions of 96 rows, so many left the bound, on SmolLM2 and on Gemma 3:

| class | 4-bit weights | a skipped layer | 6-bit weights | forgetting old rows |
| --- | --- | --- | --- | --- |
| `bf16` | 8, 8 | 8, 8 | 8, 8 | 3, 1 |
| `q8` | 8, 8 | 8, 8 | 8, 6 | 3, 0 |

## To repeat it

```sh
cargo build --release --workspace --example survey_bound --example survey_routes
scripts/survey hops smol --seeds 16       # 103,424 honest hops
scripts/survey routes gemma --seeds 32    # how often an honest answer moves
```

`scripts/sessions` records the cheats and attacks by gradient. The journal has [the reasons](loud-shadows.md).

## The stand-in

| attack | worst honest drift | command |
| --- | --- | --- |
| PyTorch's kernels | 0.82 | `scripts/record-all FOLDER` |
| 49 kernels written without the bound | 0.70 in 42; in the other 7 the self-check is needed | `python -m faithful.attack --rounds 60 --seed 2`, in `tests` |
| imitated machines, whose every rounding the attacker knows | 0.74 | `cargo run --release -p hearthmesh-lab --example search_bound` |
