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

