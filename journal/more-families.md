# More families

`init` took none of the models that people asked for most, and said so only after fetching all their weights.

## One layout

The new families differ less in what they compute than in how files store it: merged matrices, a gate between the queries' heads, heads of which only a part turns, scales beside the weights, a layer for drafting.
Teaching each to the reference, ggml, conversion and three devices would have been six places for each. Instead `gguf/layout.rs` brings a file into one layout as it is opened, with views that copy nothing.

- A partly turned head becomes a whole one. Its pairs are moved half a head apart, the rest get a frequency of 0, and the base is raised to the power that keeps the others' frequencies. YaRN then needs no change.
- Qwen's shared expert becomes the last expert, with the last row of the router.
- Gemma 4's values that come from the keys' matrix get a second copy of it.

So SmolLM3, Granite, GLM 4 and Phi 4 needed no new kernel. Qwen 3.5 needed [a recurrence](recurrent-layers.md) and a gate. Gemma 4 needed heads of two sizes up to 512, a norm on values, a scale, and a block beside its experts.
A sheet of such heads outgrew the 1,024 lines in which two flipped bits are sure to be found, so the table of factors has 2,048.

## Checks

`make_later_families.py` writes a small random model of each family with its published keys, records `transformers` 5.27 on it, and runs llama.cpp's converter (that of llama-cpp-python 0.3.38).
From the folder and from that file, the reference's log-probabilities lie within 0.0001 nats of the record. Gemma 3 and FP8 are tried as folders only, and the script itself dequantises FP8 for `transformers`. [The earlier families](mixtures-of-experts.md#checks).

With the real vocabularies in llama.cpp's source, Gemma 4's ids are llama.cpp's on 45 of 45 texts, and Qwen 3.5's on 47 of 50. The two of the other three that were read have a loose accent, which `transformers` and we compose.

Through a pool, the real Granite 3.3 2B had `transformers`' prompt and all 40 tokens of its greedy answer, with log-probabilities 0.023 nats off on average and 0.26 at worst.

The four earlier folders and `tiny` convert to the same bytes as under f0800d93.

**Bits.** Each family's small model, from its folder and from its GGUF file, in W8 and W4, gives the definition's bits with AVX-512 VNNI, AVX2 and the portable kernel. Its sessions of up to 150 rows are cut, batched and rewound at random. NEON was not run.

**Cheaters.** One that keeps its cache in 8 bits is flagged in each kind of layer of each family, and its evidence holds: 16 pools of real processes, in `tests/test_families.py`.

## What the real SmolLM3 showed

Its prompts are `transformers`' to the token in five chats, two of them with tools. Random weights had hidden three faults:

- Its `tokenizer_config.json` has a key `fast`, which was refused.
- Its template lists tools but writes no calls, so it was taken to know nothing of tools and was told our plain format. The model then explained the call in prose. Such a template now lists the tools itself, and earlier calls go in as words, with their thinking.
- After a tool's result it may begin with `</think>` alone, which reached the user as text.

Run again at 7847f772, once, in W8 and four stages, on four shared cores:

| what | how | result |
| --- | --- | --- |
| KL divergence from the source | `init`, on 1,693 held-out positions | 0.0015, and the same likeliest token at 98.3% |
| prompts | `tests/manual/published_prompts.py`, against `transformers` 5.27.1 | 24 of 24 are the same, with and without tools and thinking |
| a tool loop with thinking | `tests/manual/tool_loops.py` | right on all three chat APIs |

Those prompts hold no earlier call. The template has no way to write one, so there is nothing to compare it with.
