# Wrong values, wrong labels and leaks that independent trials left open

Each was found by trying [schemas](schemas-tried-independently.md), [labels](trying-labels-and-silence.md) or [the fixes for clients](trying-the-fixes-for-clients.md), or in [the record](promise-record.md), and had a test that was expected to fail.

## No mask chooses a key (3164, 3161)

A model whose key was replaced wrote what it had meant for its own. An object that was closed after its last key lost whatever followed, be it `"blue"` or `"dry_run": true`. So the mask now writes only punctuation: it keeps an object open that lacks a key, and the model names that key itself. The seeded property has no exemption left.

That alone cost SmolLM2-360M six right answers of 60. It had been relying on the mask to stop it from copying the schema, above all its last words, `"additionalProperties": false`. Wordings were tried on 14 sentences written for the purpose, with no mask but the first brace. Right is model-labelled, and each figure is of one run.

| wording | right | wrong | error |
| --- | --- | --- | --- |
| the schema alone | 2 | 2 | 10 |
| then "Use only these keys" | 3 | 2 | 9 |
| then "Its keys are" | 3 | 1 | 10 |
| the keys before the schema | 5 | 1 | 8 |
| "Begin with" and the first key | 5 | 2 | 7 |
| a form with dots for values | 4 | 5 | 5 |
| **the keys before, and "Begin with" after** | 6 | 1 | 7 |

Four of the last row's errors were that copied keyword, so it is no longer shown at the root. On the 60 tasks:

| 360M | right | error | silently wrong |
| --- | --- | --- | --- |
| keys are led | 30 | 14 | 2 |
| no key is led | 24 | 21 | 2 |
| and the new wording | 28 | 16 | 3 |

The further wrong one is a swap under keys that the model wrote itself. The 1.7B was not run.

Dropping an unlisted key with its value would have given some of those back. It was not done: a tool would run without an argument that its model gave.

**Three smaller ones.** Under `coerce`, a space after a bare number and a comma after the last key now count as the mask's choice (3163). A `type` beside a `$ref` no longer counts as a case of its own (3162). A schema that only the validator can follow is served, and its stream waits for the whole (3160); `uuid4` and its like are now checked.

## A later turn that is `checked` (3120)

A gateway that was cut off warned of it, while others said `checked`.

| option | why or why not |
| --- | --- |
| Let a doubt lower `checked` | Any crash would take checks back. |
| Spare it the taint | It narrows what is promised of caches. |
| **Let only the ledger know of that taint** | The way exists for moved turns. The warning that is lost is of an answer whose rows were all recomputed. |

The gateway commits that the answer stands on some made-up caches, and that those are spoilt. Its own look-ups wait for the result. A giver cannot tell whether another gateway's turn is checked, so it treats all of those so, and the taker warns of one that is not. If those two are cut off from each other too, neither warns, and the turn reads `unverified`.

## A deleted response on an old disk (3141), and a full room (3104)

No disk can show that it is not an old one. So a gateway gives a row that its disk had at the start only once it has compared with the row's other keeper. Later rows are told by their keys, with no clock. The cost: a gateway that restarts while the other is down gives a 503 for earlier responses. An only gateway has nobody to ask.

A response that finds no room still says `store: false`, and is kept in 64 MiB of memory, where the user who has most gives way. Pushing out that user's oldest would break the word that was given for those.

## One known answer opened all later messages (3102)

A repeated answer now opens a turn only as far as its own end. The first idea for that end, the length of the earlier turn, overshoots into the next message when a template drops thinking. The rows that were reused stop short when an answer's text has other tokens than the model chose. The next control token after those rows is neither. An edit or a second try computes the latest question again.

## The scraper's token (3105)

| option | why or why not |
| --- | --- |
| Have operators get certificates for every node | Then the default is no metrics, or a leak. |
| Scrape all through a gateway | Metrics would be gone just when gateways are. |
| **Show the node's own key in a certificate** | Nothing is issued or renewed, and the pool file already says whom to trust. |

A client that asks for a bare key still gets one. `hearthmesh certificates` makes the scraper's file from public keys alone, since no client reads the signature on a root. Prometheus 2.42 scraped an auditor and a verifier with the shipped settings.

## An unknown id in an election (3140)

It now waits as long as any look-up. Its test needed an election to be slow by chance, and now takes the majority away and measures how long the gateway waits.

## Left open

- **3103.** A mark of a clean stop has to be withdrawn before the next answer, or an old copy of the disk shows it again. A gateway that starts in an outage cannot withdraw it anywhere, and has to serve. A mark at the keeper would be right but for that history, in which a list would wrongly call itself complete; today it errs on the safe side.
- **3180.** Doubling has to follow the machine and not the name, which is a new rule of the judge's. It was not tried.
