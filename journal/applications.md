# Schemas, tools, choices and comparisons

At `78f843c` the stock clients could chat, and everything that an application asks beyond that got a 400. Times are processor times, from a
machine that others were loading. The code is that of `af8f338`.

## A schema is followed in a process of its own

llguidance turns a schema into a mask of the tokens that may come next. The plan was to call it on a thread, under its own limits on fuel and size.
But it reports some faults by catching panics, and our nodes abort on a panic. So each answer got a process, and 21 hostile schemas were then tried:

| outcome | schemas |
| --- | --- |
| refused by llguidance | 13: products of `anyOf`, a billion laughs, 200,000 choices, 20,000 properties, a remote `$ref`, and others |
| served | 4, among them `a{2000000000}` and a billion items, which we had expected to hang |
| **the process died**, in 0.3 to 0.6 s | 3: chains of 20,000 `$ref`s, plain or through `allOf` or `items`. On a thread, that would have been the gateway |
| **taken for another schema** | 1: `allOf` of `multipleOf`s whose product overflows. The crate is now built with overflow checks, so that is refused |

A limit on the depth of `$ref`s would have stopped those three, and told us nothing of the next kind. The kernel's limits on time and memory cover all kinds.
Starting a program for each answer would cost seconds, so one process holds the vocabulary and the others are forked from it.

| | the parent, once | up to the first token | each token, for an array of objects | an answer's own memory |
| --- | --- | --- | --- | --- |
| SmolLM2 | 0.2 s, 34 MiB | 5 ms | 0.4 ms | 2 MiB |
| Gemma 3 | 2.6 s, 132 MiB | 17 ms | 0.9 ms | 9 MiB |

The next mask is made while the row is at the volunteers, so it need not lengthen the gap between tokens, and canaries need no grammar. These processes are not in
the gateway's `cpu_s`. After a rewind the grammar starts afresh and is given the tokens that stand.

JSON is written with no free whitespace, since otherwise the last stage could fill an answer with it.

## A template says how its model calls tools

Other servers have a parser for each model. We show the template an invented call and keep what it writes around the name and the arguments. The same four strings
make the grammar and drive the reader, so what is allowed can always be read. Of the 82 templates in llama.cpp's source, 25 give a format so: Llama 3, Qwen 2.5 and 3, Hermes and
Mistral among them. Each was put on the tiny model, and 24 made a call and took its result through the `openai` package; Devstral's own instructions overflow that model's context.
Templates that write arguments as XML, such as Qwen3-Coder's, get the plain format, which those models were not trained on. No model that was trained to call tools was at hand.
SmolLM2 named the right town when it had to call, and did not call when it was free to.

`minijinja`'s `tojson` escapes `<` and `'`, and the one in `transformers` does not, so we undo that.

## Templates that recurse, and those that were refused

Fuel does not count the recursion in printing a value. A value can hold itself only through a namespace, so a template that uses one as a value is refused; and a template runs on
a stack deep enough for all the nesting that its fuel can buy. The first rule also refused Functionary 3.2, for an argument named `namespace`; a template that never calls that function now just lacks it.

The ten templates that failed before are served. Six others are not: Kimi K3 and two for speech pass a namespace on, which the new rule costs; two more for speech and TranslateGemma take no ordinary conversation, in `transformers` either.

## Choices share one line in the answer book

The other design was a receipt that strings several together. Then the list of tainted answers would show ids that the user never saw, and every call on a receipt would need a merge.
An answer could already have several routes, so the sessions of `n` just add theirs to one. The `openai` package fails if a stream's second choice speaks before its first, so each opens with an empty chunk.

## Comparing an old answer

The sampler's noise comes from the seed, the place and the token, so the reference can replay each pick by itself. A token agrees if it wins once it has gained half a nat
and its rivals have lost as much. On SmolLM2 through three `q8` stages, with 120 answers of up to 64 tokens (greedy, plain, and with `top_p` and `top_k`):

| compared | result |
| --- | --- |
| as they were, with log-probabilities | 120 match. Of 7,590 log-probabilities the median is 0.02 from the reference's, and the worst 0.55 |
| with no tolerance, as an `exact` answer is | 27 of 30 differ |
| with another prompt's subject | 30 of 30 differ |

The tolerance was set before that run. It is wide: a cheater who keeps inside it is not seen.

## Long prompts

A text is tokenized in doubling starts, and refused once one has twice the context. The refusal is charged. For 4 MB on Gemma, whose context is 32,768:

| the gateway's time, ms | `x x x` | one letter | prose |
| --- | --- | --- | --- |
| before | 220 | 980 | 1,200 |
| after | 40 | 700 | 310 |

One letter gains little, since its tokens are long. The charge is what ends that.

## What real clients found

- A browser's preflight got a 405: the server's handler for other methods had been put outside the CORS layer.
- Open WebUI needed no change to the gateway. By default it sends 36 tools with each question, and SmolLM2 had not begun to answer after 40 s.
