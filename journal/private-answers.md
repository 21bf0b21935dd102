# Private answers

**The problem.** The first volunteer of a route reads the prompt. That stops anybody who runs Ollama or vLLM for privacy, and it came first among what a review of real clients found missing.
Auditors already [compute the answers that canaries displace](auditors-compute-displaced-answers.md). But their time is what audits and the floor rest on.

## What was built

`hearthmesh:private` takes the displaced answers' seat, steps and roll calls. It parts from every other answer in the first line of `Gateway::generate`, before any prefix, turn, coin or route is looked at.

| choice | the other way | why |
| --- | --- | --- |
| **Its steps have no deadline,** and go into the auditor's engine as a user's check does. | A deadline that is far off, in the displaced answers' own batches. | Any deadline claims the right of way, so one long private answer would have left audits a quarter of the time. Without one, a canary meets private work just as it meets an audit, for which the floor allows. |
| "No deadline" is the longest one. | A field of its own. | No message changes. |
| Its caches have a shelf of their own, and a loss there is not in the roll. | One shelf, on which private caches give way first. | Parked conversations can fill that shelf for long, and a loss in the roll raises other users' floors. |
| Ten at a gateway, as a resource of the scheduler, and none begins while audits lag. A line for them counts as its user's own. | The line that all users share. | A refusal there is taken for an overload, and everybody's requests then wait less and are refused sooner. |
| A failed auditor's answer goes on at another, from its tokens, three times at most. | An error at once. | A displaced answer cannot, since the pause would give its canary away. Here nobody is watching. |
| It is `audited`, as a displaced answer is. With a check it is computed twice, and `checked`. | Always twice. | That doubles the cost of its prompt. A check afterwards is refused, because the gateway keeps none of its tokens. |
| **Every stored row of a private response ends with a mark,** and a request under another name that recalls one gets a 400. | Make that request private. | Its token may not allow that, and it would be charged and queued as it had not asked. A gateway that does not know the mark refuses the row. |
| The chat page leaves private turns out of a request that is not private, and says so. | Fix the tick for a whole chat. | One may want to ask a single question in private. Asking it again stays private. |
| `token --private` allows the name, and does not imply it. | As `--check`, which implies its name. | Auditors' time is scarce, so one token should be able to spend it on some requests only. The manual says so first, since a client that resends a history under the plain name sends it to volunteers. |

The other ways were reasoned about, and none was built. Its caches end with a private answer, so each turn computes its whole prompt. Only a second computing stays for a while, in the auditor's cache of what it has audited.

## What a flood of them costs others

`tests/manual/private_load.py` with SmolLM2-135M, 50 s and three pairs, on the programs of 575cf027. The whole pool and its client shared three cores of a machine whose load was 80 to 100. Two users ask volunteers, with 30% of canaries, and in every other period twelve more ask in private without a pause. Each cell has the three periods in turn.

| private prompts | late canaries | longest lag of audits, s | highest K | others' median answer, s | private answers |
| --- | --- | --- | --- | --- | --- |
| none | 0 of 65, 0 of 51, 0 of 47 | 0.8, 0.6, 0.7 | 4.2, 4.1, 3.1 | 0.49, 0.55, 0.53 | |
| 20 to 300 tokens | 1 of 44, 0 of 36, 0 of 47 | 1.1, 1.2, 0.9 | 5.0, 4.8, 5.6 | 0.64, 0.62, 0.67 | 415, 495, 426 |
| none | 2 of 61, 0 of 42, 0 of 59 | 1.0, 0.8, 0.7 | 4.6, 3.1, 3.6 | 0.45, 0.62, 0.56 | |
| 20 to 6,000 | 2 of 43, 0 of 40, 2 of 43 | 2.0, 1.9, 3.2 | 5.9, 6.4, 8.9 | 0.64, 0.59, 0.72 | 49, 89, 59 |

Audits were not starved: all 2,016 other answers were `audited`, and nobody was refused. Of 40 private answers that were asked again under the plain name, all had the same tokens.

**"It cannot make a canary late" is not shown.** 5 of 253 were late beside a flood, and 2 of 325 without one, which is too few to tell apart. K did rise. A displaced token still waits for a batch that is under way, and private answers keep an auditor in one all the time, where audits leave gaps.
Here they also took the cores of the gateway and the volunteers, which a real pool's would not. In a pool that is not converted, floats have no order at all, and each private answer takes a thread as a user's check does; that was not measured.

**With the auditor on two cores of its own** it came out alike, at 4ae1bf21, in four pairs of 100 s with prompts of up to 6,000 tokens. Beside the flood 6 of 424 canaries were late, and without it 2 of 407. The highest K was 5.5 to 7.4 against 3.5 to 5.8, and higher in every pair.
Both trials together have 1.6% against 0.5%, so a flood probably does make canaries late, and shared cores are not the cause.

## What one takes

The same pool with no other load, medians of three.

| tokens of prompt and answer | `hearthmesh` | `:checked` | `:private` | `:private:checked` |
| --- | --- | --- | --- | --- |
| 20 and 16 | 0.35 s | 0.38 s | 0.10 s | 0.13 s |
| 2,000 and 128 | 4.5 s (2.9 to 4.6) | 4.2 s (4.0 to 6.1) | 2.0 s (1.9 to 2.3) | 2.7 s (2.5 to 2.7) |

It is the quickest because it keeps no floor.

## A tap that could go blind

The first tests watched a coarse first stage through `--backend`. In one run of twelve that saw nothing even of the open request that served as its control. The cause was not traced, but a volunteer that is told to serve in `exact` does not call its backend. Nor would it have seen a prefix, which only routes in `exact` hold.
Now the volunteers are in `exact`, and the first one's own count of rows has to equal those of the open requests. [The record](promise-record.md) taps the rows themselves.
