# Declared prefixes

**The problem.** The second user of a 2,000-token system prompt waited 39 s for a first token, against 0.4 s at llama-server. Every conversation sent those rows over each home uplink again, and the floor counted them too.

## Choices

Only the chosen ones were built.

| | chosen | not chosen, and why |
| --- | --- | --- |
| What is shared | What the operator declares, or a user for its own token. | Whatever prompts have in common: the time to a first token would tell users of each other's. |
| How a volunteer gets it | The gateway sends its stage's input, from an auditor's run. | Keeping the rows of a passing session: they would cross each uplink once, and a neighbour could keep them from ever being right. |
| How hits count | Each session has a cache of its own. | Once for each prefix, as for a conversation: a cheater could spoil one for ever at the price of one hit. |
| The guard for promise 1 | Two runs, with the trusted digest and equal keys and values. | The digest alone: a flipped key can leave every output of the prefix right, and then be a hit in each later session. |
| Who holds a user's | One pipeline, and any other that is needed. | All, as for the operator's: 500 pipelines would compute it twice each. |
| When | At once for `cache_control`, and at the second conversation for `prompt_cache_key`. | Always at once: some clients give each conversation its own key. |

## Speed

`scripts/against-llama-cpp --rows system`: SmolLM2-135M in eight stages with default settings, and a system prompt of about 1,950 tokens. Seconds to the first token, as the median of five further users.
Each side in turn, on four cores of a busy machine. None of 21 answers differed from the reference's.

| round | the pool | llama-server |
| --- | --- | --- |
| 1 | 0.64 | 0.37 |
| 2 | 0.36 | 0.13 |
| 3 | 0.33 | 0.14 |

An earlier run of llama-server alone gave 0.09. **So the pool takes about 2.5 times as long.** Its first user waited 0.36 to 0.44 s, where llama-server's waited 3.2 to 8.5 s.
Only whole pages are shared, so the pool computed some 55 rows where llama-server computed 17. Copying the last page would end that. The floor's share of the rest was not measured.
The auditor took 6.5 to 8.3 s of a processor in each round. How much of that was probes, the prefix's first runs or audits is not known, so audits' reuse of a prefix has no figure here.

## The promises

One drill each, on the tiny model.

- **1 and 2.** In `scenarios/language/prefix.toml` two volunteers of one pipeline spoil the prefix in 10% and 20% of sessions. They were flagged after 24 and 12 requests, and nobody else was, though honest cards flipped bits.
  All 2,355 requests were answered through two kills. That ran before auditors computed displaced answers.
- **5.** `scenarios/canaries/short-prefix.toml`, with 30% of canaries and three gateways: 3,331 canaries were scored, at most 0.501 (0.490 to 0.513) in one volunteer and 0.503 (0.491 to 0.515) in the first stage.
  With repeats, which are not promised, it is 0.63. Its four cores were shared with a build: 8 of 13,572 requests got no answer, for a reason that was not looked into, and the slowest hundredth waited 22 s.

## What we got wrong

- **Volunteers knew a prefix by its content.** So a user's became ready at once if another user had declared the same text, which told of that one's system prompt. The first test with a second token showed it. A prefix now carries a keyed hash of its owner.
- **Its input went as one message.** Every test passed, since their prefixes were short. On SmolLM2 it was larger than a volunteer's frames, so each lesson closed the link, and each new link brought another lesson. It now goes in pieces.
- An auditor gives floats, and volunteers sign integers. At first no digest matched, and every request was quietly sent whole.

## What is left

- Each gateway has auditors compute a prefix twice: for its digests, and for displaced answers. One run could serve both, and all gateways.
- If an auditor's bit flips in the first of those, no volunteer learns the operator's prefix from that gateway until it restarts. No metric says who holds one.
- A request that changes routes is sent whole.
- A [turn that has moved](moving-turns.md) waits for the floor of all its rows after the prefix, since auditors keep a displaced conversation for one gateway.
- The simulator knows no prefixes.
