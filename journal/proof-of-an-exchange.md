# Proof of what was asked and answered

**The problem.** A signed receipt said that some answer was `checked`, and fitted any text. A third party could learn nothing from it.
The proof had to work offline, show nothing to somebody who lacks the texts, and have the pool keep none.

| option | why, or why not |
| --- | --- |
| A hash of prompt and answer in the receipt | "Yes" to a known question is guessed in two tries. With a salt in the response that is mended, but the hash has to get into the ledger: 32 bytes for every answer, in a book that now keeps a few bits for most. |
| The hash inside the receipt's id | A stream's id leaves before its answer exists. |
| Sign tokens | The checker would need the tokenizer and the template, and the user token ids that it did not ask for. |
| **The response carries a second signature, on the receipt's id, the model and two digests** | Nothing is stored, no format changes, and the receipt is as it was, so it shows nothing. The digests are written nowhere. |

None of the others was built.

- **The request's digest has every field that can bear on the answer.** With the prompt alone, a `logit_bias` or a stop string that the third party is not shown could make the model say anything.
  The price is that a user has to keep the request as it was sent. Hints, `stream`, nulls, the order of keys and the spelling of numbers do not count.
- **One signature covers both digests,** so a refusal cannot say which file was changed. With two, whoever had the proof could guess at a short answer without knowing the prompt.
- **A stream of `/v1/responses` says each word five times.** A reader who is shown an edited delta beside an intact last event would be misled, so all five have to agree.
- **The first reader passed over what it did not know (bug 3380).** With the true words moved to `text`, a chat's `content` could be any list of parts, and the check held. So could a message's `content`, beside an added `choices`.
  A list of forbidden fields would have missed the next one. The reader now remembers each value that it took, and refuses any other text where some API has its answer. A field that a library adds there, such as `parsed`, is refused by name.
  Still not covered: the response's own `hearthmesh.integrity`, for which the receipt speaks, and the first of two equal keys, which JSON's readers drop.
- **The reader joined a stream's deltas whatever block they named (bug 3384).** A client puts a delta where its index says, so "not" could be sent to a block that nobody shows, and the check held.
  Following the indexes as a client does would have meant choosing one client. A gateway writes its events in one order only, so any other is now refused: by index, type, name of event, or place after an end. Five tests of that failed before.
- **A proof dies with a stolen key.** A receipt can be looked up again, but no gateway knows the texts any more.
- A proxy that rewrites requests or responses, as LiteLLM's does, breaks the proof, as it should. An integer of more than 64 bits counts only as far as a double holds it, except in the `arguments` of OpenAI's calls, which are text.

The gateway takes its digest from the items that it has shown, and the checker from JSON. `crates/dialects/src/tests/exchanges.rs` holds the two together: in each API, whole and streamed, for an answer that is cut at every letter.
