# Trust for programs that show no label

**The problem.** Codex, opencode, cline, aider, lm-eval and LiteLLM all worked against a pool, and none showed its user a label. They let one set an address, a key and a model's name, and `check` could be asked for only in a body.

## Asking

- **A name and a token both set one flag,** and [the path that holds calls back](calls-under-a-check.md) does the rest. A body cannot turn it off, though it may still ask for a coarse route.
- **The token's mark follows its limits.** Beside its rights, where `--one-person` has its own, an older gateway would have read an ordinary token and served unchecked answers. Now it refuses the token. So does the stand-in, which has no such path.
- **A held stream sends comments, or Anthropic's pings.** An event would also reset the timers of clients that count only events, but OpenAI's own library wants `response.created` first, and that has the receipt, which is not known until the last making.

## Other servers' requests

| choice | why |
| --- | --- |
| A last message of the assistant's still opens a new turn, unless the request asks to go on | OpenAI, vLLM and our last release do that, and programs with several agents rely on it. OpenRouter and llama-server go on; no default suits both. |
| A message's unknown fields are taken, but for a list that some server shows its model | Applications' own keys have no end. A request's unknown fields are still refused, since a misspelt setting would be lost. |
| `provider` is refused unless it is empty | It can demand that nobody keep the prompt, which a pool cannot promise. |
| `choice`, `regex` and `grammar` are refused | They have a mask choose values, and their answers are no JSON. |
| `stop_token_ids` with tools or a schema takes only the model's own ends | Any other could end JSON in its middle, as if it were whole. |
| A hundred calls to the tokenizer count as one request | lm-eval makes one for each text, and does not wait after a 429. Their time is charged as tokens. |
| Reused tokens count a tenth once the answer has ended | How many are reused is known only then. The whole prompt is still paid ahead, which lowers a user's burst and not its steady rate. A coarse check is charged in full, since auditors keep nothing for it. |

## Real clients beside a cheater

`tests/manual/clients_beside_a_cheater.py`, with the programs of ba88006f, on loopback, one run each. The model is scripted. One of the second stage's two volunteers, in `exact`, sends an old output for half of its requests. Only the model's name differs between the columns.

| client, 200 requests | `hearthmesh:checked` | `hearthmesh` |
| --- | --- | --- |
| Codex CLI 0.183.0, one pool | 200 right | 191 right, 4 altered, 5 never made |
| the same, over five pools | 200 right | 163 right, 23 altered, 15 never made |
| LiteLLM's proxy 1.117.1, one pool | 200 right | 194 right, 6 altered |

Codex is judged by what it prints, so one altered answer can spoil the rest of its session, or add to it. Under the checked name the cheater was flagged in every pool, and nobody else was. It is flagged within a few requests, so most of the 200 no longer meet it; hence the five pools.

**A wrong guess.** The first cheater added noise of a million times the bound. It was flagged, and all 200 answers were right, but so were the control's: the scripted model is too sure of its words. That run showed nothing.

lm-eval 0.4.13 ran multiple choice, generation and perplexity on SmolLM2-135M with no tokenizer of its own, a default token and the checked name. It sends `OPENAI_API_KEY` only with completions, so it needs `auth_token` too.
Its `--apply_chat_template` fails inside lm-eval with a remote tokenizer, on multiple choice at least.

## What the calls take

SmolLM2-135M in two stages. The pool and a Python client shared three cores of a busy machine. Medians of seven, unless it says otherwise. The text is this project's source.

| call | small | large |
| --- | --- | --- |
| `/tokenize` | 12 tokens: 2.4 ms | 31,610: 13 ms. 216,420: 67 ms. 3.5 MB is refused in 176 ms. |
| `/detokenize` | 2.3 ms | 10 ms and 65 ms, and the text comes back the same |
| `/tokenizer_info`, `/v1/usage` | 1.7 ms and 1.0 ms | |
| `POST /v1/receipts` | 1: 1.8 ms, as a `GET` | 100: 9 ms. 1,000: 67 ms. 1,000 unknown: 13 ms. |
| `receipt check --request --response`, once | 19 ms | with a picture of 3 MB: 18 ms |
| a whole chat, three runs, plain and checked | 16 tokens: 0.70 to 0.84 s, and 0.68 to 0.80 s | 128: 3.1 to 4.3 s, and 3.0 to 3.4 s |

At this size the check is lost in the noise. What a user gives up is the stream: the first word comes with the last. An answer that took 77 s had a sign of life after 14 s, and then every 10 s.

## Shown again

One run each, on three cores of a machine whose load was about 100.

On 7847f772, the same script and the same versions of the clients, with one pool each:

| client, 200 requests | `hearthmesh:checked` | `hearthmesh` |
| --- | --- | --- |
| Codex CLI | 200 right | 192 right, 3 altered, 5 never made |
| LiteLLM's proxy | 200 right | 189 right, 11 altered |

On 575cf027, with SmolLM2-135M:

- **lm-eval 0.4.13,** with `tokenizer_backend=remote` and without `transformers`, ran multiple choice, generation and perplexity on eight made-up lines. The checked name and [the private one](private-answers.md) gave the same scores.
- **`receipt check`** took 8 to 10 ms. It passed an exchange under the plain name and under the private one, and failed each with another word in the response, or in the prompt.

| call, median of seven | small | large |
| --- | --- | --- |
| `/tokenize` | 10 tokens: 1.5 ms | 232,283: 49 ms. 3.5 MB is refused in 117 ms. |
| `/detokenize` | 1.7 ms | 75 ms |
| `/tokenizer_info`, `/v1/usage`, `/v1/models` | 1.4, 1.3 and 1.1 ms | |
| `POST /v1/receipts` | 1: 1.7 ms | 1,000: 42 ms |
| `DELETE /v1/responses/{id}` | 5 ms | of 1 MB: 12 ms |

A first timing of `/tokenize` gave 69 ms for the small text. The client was copying megabytes inside the timed call.
