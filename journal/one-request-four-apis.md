# One request, four APIs

**The problem.** With their defaults, the OpenAI Agents SDK, pydantic-ai and Vercel's AI SDK each got a 404 from ca79087a, since they call `/v1/responses`. Anthropic's SDK had no
call at all. Chats with hints such as `verbosity`, or with a coding agent's fixed `max_tokens` of 32,000, got a 400.

## The shape

| option | why not, or why |
| --- | --- |
| Translate each new API to a chat's JSON, and its chunks back | Not built. Errors would name parameters that the user never sent, and a chat's chunks do not say which stop string ended it. |
| A reader and a writer for each API, around one `Request` and one `Answer` (chosen) | Admission, payment, receipts and labels exist once. A test holds one conversation to the same prompt through all three chat APIs. |

An answer is a row of items: thought, words, calls. A stream gets them a token at a time and any other response all at once, through the same code.

It costs nothing that we could measure. The gateway's processor time for each streamed token, in µs, on the tiny model with no canaries: 100 answers of 100 tokens, 8 at a time, on four
cores of a busy machine, old and new in turn.

| | chat | responses | messages |
| --- | --- | --- | --- |
| ca79087a | 389, 390, 373 | | |
| now | 289, 409, 390 | 281, 368, 346 | 348, 316, 346 |

At first a response's events each copied the request's tools as a tree, on the thread that serves links. They are now written once, while the request is read. That was found by reading, and not timed.

## A wrong guess: that no state was needed

We meant to refuse `previous_response_id`, as llama-server does, since clients keep their own history. But the source of Vercel's AI SDK shows that it replaces each earlier answer by an `item_reference`,
unless it is told `store: false`. Every second turn would have failed.

| option | what goes wrong |
| --- | --- |
| Pass over references | The model silently loses its own earlier turns. |
| Make an item's id of its text | A stream gives the id before the text, and that SDK needs the two ids to agree. |
| Keep responses on disk, and ask the other gateways | Users' conversations would be stored for the first time, in one more format. |
| Keep them in memory, 256 MiB, where whoever holds the most gives way (chosen) | Another gateway, or a restart, gives a 400. It says to send `store: false`. |

## The label in LangChain

LangChain drops fields that it does not know. Of a chat it keeps `id`, `usage`, `service_tier` and `system_fingerprint`; of a stream, only the last two. So the fingerprint is `INTEGRITY:RECEIPT`. Of a response it keeps `id` and `metadata`.

## Silence

A stream's head used to wait for its first token, so that an overload would be a 503, which clients try again. With a long prompt that is longer than the 60 s that nginx allows. Sending the head at once would turn every refusal into a 200.
So the head waits for 14 s from the request's arrival, and signs of life follow every 10 s. The price: a refusal after that, such as that of a user's full share at 25 s, is an event, which SDKs raise and do not try again.

A request that waits for its turn has not been read, so nobody knows whether it streams. Only one that is still waiting at 14 s has its body searched for that.

Checks that timed "begins or is refused within 30 s" by the head would now always pass. They go by the first token or error instead.

## What is refused

llama-server skips tools that it cannot run. We refuse them by name, since a user who offers web search should not get an answer that never could search. The one exception is a search with `external_web_access: false`,
which may read only a cache. Codex CLI and Claude Code themselves were never run; the tests have requests of their shapes.
