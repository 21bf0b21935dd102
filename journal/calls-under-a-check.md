# No call leaves before it has passed its check

**The problem (bug 3001).** With `check`, a stream sent each call as it came, and the label followed in its last event. An answer that was not streamed came back as
a 200, labelled `tainted`. Agents read no label. Codex CLI ran the command of an answer that had failed.

## What is held

| option | why, or why not |
| --- | --- |
| Hold only the event that finishes a call | Other clients run a call once its arguments parse. |
| Hold from a call's first token on, and stream the words before it | Words that have left cannot be taken back, so such an answer could only end as an error, and a reasoning model always has some. The reader also knows a call only after several tokens, which `logprobs` and `token_ids` have shown by then. Not built. |
| **Hold all of an answer that is offered tools** | Every failure can be made again, the receipt in the head is the final one, and to hold any checked answer is one more condition (`awaits_check`). It costs the streaming of words, for those who ask for both `check` and tools. |

The stream's usual signs of life cover the wait. Answers that are not streamed were already gathered and could be made again, so both now take one path.

- **A failure is made again,** up to six makings, with or without a call: a cheater can also spoil an answer by taking its call out. The user's list of taints never has the ones that nobody saw.
- **What decides is the check, and not the label.** In an outage of the ledger a check passes and the label stays `unverified`. To refuse then would break promise 4. With no auditor, a call gets a 503, and mere words go out with their label.
- **A spoilt canary is made again too,** or a cheater could alter a session and see whether it comes back. The user then waits for a second making that it did not need.
- **The coin is kept** with the choice. Before, only a prompt that was long enough to follow its own parked turn kept it. No test tells these two apart, and no drill has measured the classifier on answers that are made again.

## Codex CLI through a cheater

`tests/manual/codex_under_check.py` runs eight sessions of Codex CLI 0.183.0, with three calls each. The model is scripted to call `echo right`. One of the two volunteers of the second stage, both in `fp32`,
sends on a row that makes it `echo altered`. A proxy adds `check`. Codex has a fresh home and no network but loopback.

| programs | `check` | commands that the cheater swapped | Codex ran `altered` | ran `right` | responses |
| --- | --- | --- | --- | --- | --- |
| f0800d93 | yes | 3 | **3** | 21 | 29 `checked`, 3 `tainted` |
| these | no | 3 | 3 | 21 | 32 `audited` |
| these, two runs | yes | 3 | **0** | 24 | 32 `checked` |

The cheater was flagged in each run, after its third swap. Eight sessions took 12 to 17 s. In all but one of the four runs, that of f0800d93 included, the two honest volunteers were published as `stopped`.
The pool is coarse and its prompts are all alike, and [it proved to be K27](the-last-check-of-labels.md#codex-cli).

**Tests.** `tests/test_checked_calls.py`. All of it fails on f0800d93.
