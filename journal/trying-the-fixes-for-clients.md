# An independent trial of the fixes that clients and operators see

Somebody who wrote none of them tried the fixes of 3001 to 3003, 3005 to 3009, K9, K46, K47, K95, 2208 and 2274, and `init --coarse`, on real processes at b3dfe6a0. Each trial ran once, on one busy machine, with tiny models.

## What held

| what | tried |
| --- | --- |
| Calls under `check` | 96 requests over three APIs and two gateways, streamed or not, some with two choices, past three cheaters in four pipelines, with 2% and 40% canaries. All were `checked` calls, and the greedy ones had the same log-probabilities. The lists had every tainted answer that was given, and no other. A response that was made again can be referred to at the other gateway. |
| Stored responses | Three gateways under load lost their disks in turn: none of 291 was lost. Nor when the third was then taken out, and the other two lost theirs. A deletion while a keeper is down is a 503, and holds once that is back. Two cells keep each other's. |
| Upgrade | Pools of f0800d93 with one gateway and with two kept their responses, items, receipts and usage. Usage then outlived a lost disk, and with two gateways the responses did too. |
| Lists and streams | One answer's own taint stayed through three windows, and a restart of all gateways and verifiers. An expired answer was listed and streamed once the volunteer that had taken it over was flagged. Twelve streams that nobody read locked nobody out. |
| Pasted marks | In parts that join, names, schemas, escaped and broken arguments, calls' ids, `instructions`, an earlier response and Anthropic's blocks. |
| Shared tokens | A right guess and a wrong one gave the same `cached_tokens` in six forms of request, at either gateway, with no canaries and with half. |
| Secrets | A tap on a gateway and a verifier saw no token from a join, `standing` and eight operator's commands. Evidence was refused to a user, a scraper and an unused invitation. |
| Slow readers | Three read 40 bytes a second for 75 s, one of them 4.8 MB that were not streamed, and got it all. |
| `rotate --routine` | Four answers over the three APIs ended well, and the two responses were stored. |
| A machine that cannot be dialled | In a middle stage it was shown so after 2 s, and still 70 s later, and no request failed. A gateway that has sent it no work does not know, and `/v1/status` counts it again after a minute. |
| The chat | After two taints, a reload and both questions asked again, each request had only its own question and untainted turns. Of 20 further texts, only rules, fences, links, the marks of quotations and blanks lost characters. |

## What it found

| bug | what happened | now |
| --- | --- | --- |
| 3100 | With no auditor, an answer that was cut off before its call's arguments went out unchecked, and its `logprobs` spelt the call's start. `invalid_schema` quoted an unchecked call's value. Neither can be run. | Fixed. An answer must pass once it has opened a call, or has to make one, and so must one that an error quotes. |
| 3101 | The digits that veil a mark were dropped from a client's own text. | Fixed. They are veiled as a mark is. |
| 3102 | Whoever knows one answer of a conversation, such as that to a greeting, can test guesses at all its later messages, token by token. | Open, as designed: such a request reuses all common tokens. To stop at the last answer that it repeats would close it, and cost edits their reuse. |
| 3103 | After a clean restart of any gateway, a list is not `complete` for earlier times, though nothing is lost. | Open. It errs on the safe side. A disk cannot show that it is not an old copy, so its keeper would have to note the clean stop. |
| 3104 | A user whose room is full gets `store: false`, and then a 400 for each reference, for up to 30 days. Earlier, old responses gave way. | Open. Nothing that was called stored is lost. Each turn stores its whole conversation, so a busy shared token can get there. |
| 3105 | `deploy/prometheus.yml` sends the scraper's token in the clear to auditors, verifiers and the relay. | Open. Their TLS without a certificate shows a bare key, which curl refused. |

The open ones have tests in `tests/test_known_issues.py`.

## Tests that had become weaker

- The test that a response is sealed looked for a word on the disk. Responses are now deflated, so it would have passed with no cipher. It now inflates from every place in both gateways' files.
- The expected failure of 2864 had gained a wait, whose end would have counted as that failure and hidden a fix. Only the newcomer decides it again.
