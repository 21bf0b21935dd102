# The drills of promise 5, before and after the floor

`hearthmesh-lab red-team SCENARIO` trains the classifier on some requests and scores it on others, in virtual time. A drill does the same on
real processes, and reports `canary_secrecy` as true only if every 95% interval is within 0.52. These scenarios are in
`scenarios/canaries`. Virtual time gives every token the same time, so only a drill can show a canary that waits.

| scenario | canaries scored | one volunteer, or a tenth | the first stage |
| --- | --- | --- | --- |
| `conversations`: later turns and hang-ups, in virtual time | 8,518 | 0.501 (0.495 to 0.507) | 0.499 (0.492 to 0.505) |
| `short`: a drill of the stand-in | 6,128 | 0.500 (0.492 to 0.507) | 0.504 (0.496 to 0.511) |
| `short-faults`: with ten faults and two cheaters | 6,185 | 0.506 (0.498 to 0.513) | 0.506 (0.498 to 0.513) |
| `short-language`: a drill of the tiny model | 6,534 | 0.502 (0.494 to 0.509) | 0.500 (0.493 to 0.508) |
| `short-language-faults`: at half the rate, with the same and later turns | 6,326 | 0.499 (0.492 to 0.507) | 0.503 (0.496 to 0.510) |
| `short-turns`, in W8: later turns and hang-ups, with volunteers that are quicker than the floor | 8,742 | 0.505 (0.497 to 0.512) | 0.497 (0.490 to 0.504) |
| `short-auditors`: the same while auditors die, freeze and stall | 8,403 | 0.503 (0.496 to 0.510) | 0.505 (0.498 to 0.512) |

The last two had 30% of canaries, of which 9 and 37 in over 10,000 were late. [The journal](auditors-compute-displaced-answers.md#every-drill-in-order) has the runs that led to them. A drill leaves out the requests that came while a language pool had no auditor.
The other rows are from before auditors computed displaced answers. The intervals are too narrow where attempts share a conversation or a popular prompt.
Each drill's row is one run, in bursts, on four to eight cores of a busy machine, and the table has its highest scores. The stand-in had 2% of canaries. The tiny model had 15%, or 10% with faults, to save time; half of its answers ended by themselves.
No request of the tiny model failed. `short` lost 754 of 379,966 in its first 40 s, on its four shared cores.
In these small pools a tenth is one volunteer. `short-faults` keeps this promise but [fails `answers_through_faults`](bugs/bug-731-a-drill-loses-requests-with-a-gateway.md).

A classifier that also reads content scores 0.63 on the stand-in, and 0.998 on the tiny model. Even so, in `told.toml` eight cheaters are told every canary, and all are flagged within 2,000 requests.

[The journal](bugs/bug-62-canaries-take-a-requests-place.md) says what is left, and has [the designs that failed](canary-lengths.md).

## K74 to K84, at 862ecad8

An independent test wrote down each drill's size beforehand, about 8,700 scored canaries, and ran each once. [The figures](../docs/canaries.md#figures) are all of its runs.
Auditors had two cores and all else four, but other work shared them: the load was 26 to 272 on 32 cores, and two drills ran at a time.

| row | drill | outcome |
| --- | --- | --- |
| K74 | `drafts` | The earlier 0.517 (0.508 to 0.526) did not come back. The pool was overloaded, and 1,803 of 37,924 requests failed. Guesses for each step, taken alone, scored 0.489 (0.483 to 0.496): canaries may get slightly fewer. |
| K75 | `short-turns`, `short-auditors` | Decided. With failing auditors a session's time alone scored 0.513 (0.506 to 0.519). |
| K76 | `crowd` | Decided only for slow routes. 8.7% of canaries were late, which quick routes might show. |
| K80 | `gateways` | Decided, in an overload in which 716 of 35,850 requests failed. |
| K81 | `home` | The earlier 0.894 did not come back, with two stages and short chats. The earlier report of replays is probably [the lab's](bugs/bug-2700-short-prompts-pass-for-replays.md). |
| K83, K84 | none | Not tried. Nor do taps record auditors' calls, so later turns on coarse routes are scored without them. |

The drills found no leak, but reading did: a user's `check` skipped the canary, and the pause before the next turn then scored 0.96 (bug 2647). No drill's users ask for checks.
The same reader's leads: `is_fit` ignores canaries too, and a grammar's wait for admission is imitated beside the route and not after it.
