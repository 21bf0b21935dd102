# What those who share a token may reuse

**The problem.** An application that gives all its users one token, and names none of them, let each test guesses at another's messages: `cached_tokens` said how far a guess was right ([K47](bugs/bug-k47-guesses-at-anothers-prompt.md)).
A secret in a known form was found among 25 guesses.

| option | why, or why not |
| --- | --- |
| Hide `cached_tokens` | The time to the first token says the same. |
| Reuse nothing without a name | Most chat programs name nobody, and each turn would be computed whole. |
| Demand that the common tokens run through the answer | They seldom do. Templates drop thinking and write calls anew, and text is cut into other tokens than the model picked. |
| Demand that the prompt contains the answer's text | A guess can contain every short answer at once. |
| **Demand the answer, as its client got it, in its own place** | One request is one guess at the message and the answer together. |

Without that, a request reuses at most what both requests have as a system prompt and tools. Only a parked turn's own answers count, and the earlier ones that its request had repeated, so a later question can still be edited.
An application's examples do not, since all its users have them. For a chat, the words and calls without blanks will do, or the thinking, or a call's id, since clients drop some of those. Blanks include control characters, after a test's `strip()` took off some that Rust does not call blank. For a raw prompt it is the bytes of the prompt and the answer. At first it was only the answer's, in their place, and in one run of five a guess had a one-token answer there by chance.

**A second oracle lay between gateways.** A right guess matched a longer fingerprint than a wrong one, and so could fetch a turn, and its system prompt, that a wrong one did not. Longer fingerprints now fetch only for a repeated answer,
and the system prompt is looked for separately.

**What it costs.** Without a name or `token --one-person`: an edit of the first question, a second try at it, a turn after a first answer that was cut off, and raw prompts with a common start are all computed anew, and toss a new coin.
Such a chat's system prompt is also rendered a second time, to find its end. A later turn of 4,000 tokens on a tiny model took 106, 87 and 74 ms, against 51, 72 and 85 ms on f0800d93, on a machine too busy to tell them apart.

**What is left.** Whoever can work out the answer to a guess passes for its asker. That is easy for a greedy or a very short answer, and `tests/test_known_issues.py` shows it. A system prompt can be guessed at as before.
With several gateways a right guess also costs one call between them, which was not timed.

**Tests.** `tests/test_shared_tokens.py`.
