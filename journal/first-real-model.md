# The first version with a real model

The first version that serves a language model and runs `scenarios/benchmark-llm.toml` is **`9c2d5d6`**. Later work on trusted CPU is measured against it.

## Are the tokens right?

A drill judges tokens by our own reference, which could share a mistake with our engine. `checks/greedy.py` uses `transformers` in f32 instead. It sends 202 prompts
to an honest pool of one class: prose, code, six other languages, numbers and one word repeated, with 7 to 9 of 2,000 tokens or more. Each gets up to 32 greedy
tokens. `transformers` then reads the pool's own token ids, since its tokenizer for GGUF files differs from llama.cpp's on some whitespace.

At `e9f6b01`, every request was answered and nobody was flagged:

| model | class | tokens | not the best | over 0.05 nats from the best | the worst, nats |
| --- | --- | --- | --- | --- | --- |
| SmolLM2 | `fp32` | 6,387 | 0 | 0 | 0 |
| | `fp16` | 6,387 | 1 | 0 | 0.0005 |
| | `bf16` | 6,387 | 30 | 1 | 0.05 |
| | `q8` | 6,402 | 133 | 67 | 0.49 |
| Gemma 3 | `fp32` | 6,434 | 0 | 0 | 0 |
| | `bf16` | 6,434 | 38 | 4 | 0.08 |
| | `q8` | 6,434 | 166 | 111 | 0.56 |

`fp16` cannot hold Gemma's values. So an honest `q8` route changes one token in 40 or 50, and a cheater who does no more than that cannot be seen in the words.

## What it costs

Three runs of each at `2122dd1`, on an otherwise idle machine of 32 cores. No request failed, and no promise was broken. The third was disturbed by the machine's host.

| `benchmark-llm` | trusted ms for each request | tokens a second | first token, p99, ms | token gap, p99, ms |
| --- | --- | --- | --- | --- |
| `verification = false` | 143, 146, 132 | 241, 236, 235 | 1,542, 1,604, 1,747 | 955, 953, 1,147 |
| verified | 258, 268, 277 | 242, 246, 225 | 1,583, 1,514, 1,822 | 853, 816, 1,132 |

24% of hops were recomputed. About half of the trusted CPU is spent with no audits at all, mostly on the head, which is large beside so small a model's layers.

In `language/kills` the longest pause was 3.7, 2.7 and 2.3 s, with a first token's p99 of 1.7, 1.4 and 1.7 s. The goal is 2 s plus one prefill; the drill does not time each
stream's own replay, so that is shown only against the slowest prefills.

## What it cost the stand-in

`scenarios/benchmark.toml`, in alternating pairs on the same machine. Every pair was worse.

| | trusted ms for each audited request | p50, ms | p99, ms |
| --- | --- | --- | --- |
| `2084381`, before sessions | 0.89, 0.92, 0.82 | 10.8, 11.7, 9.5 | 34, 39, 29 |
| `2122dd1` | 1.08, 1.02, 0.92 | 14.7, 13.3, 11.3 | 102, 52, 41 |

Most of the rise is at the gateways, and volunteers use 10% to 26% more. It has not been profiled.

## What one hostile user could do

An outside attack, as an ordinary user, crashed nothing and got nobody a hit in 31,000 audited hops. It found three ways to hurt other users. The figures are from
virtual machines of 8 cores, which hold the whole pool.

| attack | before | change | after |
| --- | --- | --- | --- |
| Four prompts of 8,191 tokens at a time, on SmolLM2. Others' tokens wait at each stage for a chunk, and late chunks are dear. | A short request took 8.9 and 10.2 s at the median, and 25 s at most. | Chunks shrink from 128 rows to 16 as the prompt goes on. | 0.35 and 2.5 s, and 6.3 s at most; alone it takes 0.34 s. |
| 90 sessions of 4,073 rows, where room was counted in sessions of 2,048. | Caches were full 257 times. In another run, 2 of a bystander's 382 requests failed. | A user's share counts a long session as several. | No cache was full, and none of 1,181 failed. |
| Long prompts in a loop. A full check is refused while any earlier audit runs at that gateway. | Refused half of the time. | None yet: such a check should queue. | |

A user's share counts at most 8,192 tokens of an answer, so longer answers can still fill the caches.
