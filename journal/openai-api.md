# OpenAI's API

**Types.** We read requests field by field and write responses as plain JSON, and do not use the types of `async-openai`. Those are a client's. They have none of
vLLM's fields, and an error should name its parameter. What matters is that real clients work, so those are the tests.

**Unknown parameters.** vLLM ignores them, which hides a mistake: a user who sends `tools` gets an answer that used none. Refusing all would break clients that send
`n: 1` or `frequency_penalty: 0`. So a table lists the values that do nothing, and anything else is a 400.

**When a stream starts.** Headers wait for the first token. Otherwise "overloaded" would come as a 200 with an error inside, which clients do not retry. They now wait for [14 s at most](one-request-four-apis.md#silence).

**Slow readers.** Making the session wait for its reader would hold KV caches at every stage, and would give a session a rhythm that no canary has. So the session runs on,
and its tokens queue at the gateway. A request keeps its slot until they are read, and a connection that takes nothing for 20 s is closed.

**Counting tokens.** The answer's length is not known when a request is let in.

| charge at the start | what goes wrong |
| --- | --- |
| the prompt | A burst of requests with short prompts and long answers is free until they end. |
| the prompt and `max_tokens` | A chat with no `max_tokens` costs the whole context, so 60,000 a minute allows two at once on Gemma. |
| the prompt and up to 1,024 of `max_tokens` (chosen) | One burst of very long answers can overdraw. The debt is then paid off, and an hour's total is within 4% of the rate. |

**One user and the pool.** A fixed cap for each user is too low for a load test with one key, or too high for a small pool. A user may run four sessions for
each that volunteers still have a cache for. Alone, that is four fifths of the pool; two such users leave a ninth. Further requests wait up to a minute, and then get a 429.

We thought that this was enough. It was not: sessions are not work. One user sent 600 prompts of 2,000 tokens to a small pool of the tiny model, and they all fitted.
So a user's prompts now also wait at the gateway while that user has two chunks under way for each volunteer. Another user, asking five times a second meanwhile:

| | the other user's requests | its slowest first token | gateway's peak memory |
| --- | --- | --- | --- |
| 600 long prompts, sessions limited | 13 of 50 failed | 24 s | 866 MiB |
| the same, prompts limited too | none of 50 failed | 0.7 s | 185 MiB |
| 3,000 short prompts at once | none of 50 failed | 0.7 s | 159 MiB |

Alone, its first token took 0.01 s. With the wait at a minute, the flooding user got 140 of the long prompts answered, and 429 for the rest.

**Outside tools,** all unchanged, on SmolLM2 in 4 stages and 2 pipelines, with a load average above 100 on 32 cores:

| | result |
| --- | --- |
| `openai` 3.77 | `tests/test_openai.py`, on the tiny model |
| guidellm 0.8.1 (`scripts/guidellm`) | 200 of 200 streamed chats, 16 at once, each with the 32 tokens asked for. It needed `/health`. |
| LiteLLM | Chats, streams and completions work, and too long a prompt is its `ContextWindowExceededError`. |
| aiperf 0.13.0 | 24 of 24 streamed chats, 8 at once. |

Open WebUI was not tried.
