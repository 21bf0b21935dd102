# Tokenizers, templates and the sampler

A gateway turns text into ids and logits into text. A mistake there is silent: the model still answers, only worse. Timings are from a
machine that others were loading, as the least of 15 tries (`--example token_cost`).

## The tokenizer

A GGUF file holds a vocabulary and the *name* of a way to split text, not a tokenizer. We assemble one with `tokenizers` 1.0, whose splitters
for these names need no regular expression engine. An unknown name is refused at `init`. Falling back to GPT-2's way would give wrong ids unseen.
SentencePiece models have scores and no merges, so every way to cut a token in two becomes a merge, ranked by that token's score.

`scripts/compare-text` tries 3,042 texts: prose, code, runs of whitespace, digits, emoji and eight scripts.

| vocabulary | same ids as llama.cpp | as `transformers` with `gguf_file=` | text restored |
| --- | --- | --- | --- |
| SmolLM2 | 3,042 | 2,868 | 3,042 |
| Gemma 3 | 3,042 | 2,753 | 3,042 |
| Llama 3, Llama 2, Qwen 2, Phi-3, GPT-2, StarCoder, Refact | 3,042 each | | 3,042 each |

We expected the two outside tokenizers to agree, and they do not. The shortest differences are in whitespace: `transformers` splits the tabs in
`"\t\t3"`, and cuts 40 spaces as 16 + 24 where llama.cpp has 31 + 9. We follow llama.cpp, for which these files are made. So whoever compares our
tokens with `transformers` should give it our `prompt_token_ids`. Mistral's `tekken` splitter is accepted, and no vocabulary was at hand to try it.

4,000 tokens take 0.2 ms on SmolLM2 and 1.8 ms on Gemma. A cache of words made that 0.1 and 0.2, and is off: it would let one user time what
another has sent. Building Gemma's takes 2.6 s and 140 MiB at each start of a gateway, and SmolLM2's 0.1 s.

## The template

`minijinja` runs it, with a budget of fuel that bounds time and memory. Of the 82 templates in llama.cpp's source, 72 agree with `transformers` on three
conversations, those of Llama 3, Qwen 2.5 and 3, Mistral and Gemma among them. Seven use a `generation` block that we refuse, and three are meant for tools
only. The comparison found one fault: `none` counts as iterable in `minijinja` and not in Python, which broke Qwen3-Coder's. Those ten are
[now served](applications.md).

Our Gemma has no template, and was not trained to chat. On four questions, Gemma's own turn markers and ChatML got only echoes and noise. A plain
`User: ... Assistant:` transcript got "The capital of France is Paris.", one more attempt at an answer, and two echoes. That is the fallback, with a stop at the next turn.

## The sampler

The usual way is one random number and a walk along the cumulative chances. Then a volunteer's rounding moves every boundary a little, and
in a long tail that is enough for another token. We add Gumbel noise to each token, from a hash of the seed, the place and the id. With 5,000 nearly
equal tokens and logits moved by ±0.02, at least 975 of 1,000 picks stay the same. There is also no state to restore when a session rewinds.

| µs for a token | greedy | temperature 1 | and `top_p` 0.9 | greedy, 20 logprobs |
| --- | --- | --- | --- | --- |
| SmolLM2, 49,152 tokens | 36 | 320 | 770 | 380 |
| Gemma 3, 262,144 | 120 | 950 | 2,100 | 1,200 |

## The head waits for company

The head is most of the trusted CPU on a small model, and a lone row pays for reading all its weights.

| ms a row, in a batch of | 1 | 2 | 4 | 8 | 16 | 32 |
| --- | --- | --- | --- | --- | --- | --- |
| SmolLM2 | 8.1 | 4.2 | 2.6 | 1.9 | 1.5 | 1.3 |
| Gemma 3 | 30 | 17 | 10 | 6.8 | 5.0 | 5.8 |

The first version (`fe140ea`) batched only what piled up while a thread was busy. So it used about a whole core before batches grew. Now a row also
waits for a quarter of the time that it spent among the volunteers, and 40 ms at most. A first token does not wait, nor does a row when no other
session could join it. Two pools of SmolLM2 (4 stages, 3 pipelines) ran side by side, with the same requests:

| requests a second | gateway's CPU for a token, ms | median gap between tokens, ms | p99 |
| --- | --- | --- | --- |
| 1 | 8.8 → 5.6 | 162 → 185 | 426 → 422 |
| 3 | 5.1 → 3.2 | 388 → 459 | 1,160 → 1,089 |

That is one run, with a load average of 90 on 32 cores; on an idle machine both the saving and the wait will be smaller. The wait is the same with
verification off.
