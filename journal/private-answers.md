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

The other ways were reasoned about, and none was built. No cache outlives a private answer, so each turn computes its whole prompt.
