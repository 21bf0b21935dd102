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

An independent test wrote down each drill's size beforehand, about 8,700 scored canaries, and ran each once. [The figures](../crates/dispatch/docs/canaries.md#figures) are all of its runs.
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

## The drills on both floors

As of 0fd538d5.

**Two drills have shown it on the present floor,** in one run each on a very busy machine:

- In `squeezed`, the only auditor drops to a third of its speed at once. It scores 0.507 (0.497 to 0.517) with 1% of canaries late, and 0.95 with no floor.
- In `drafts`, the first stage scores 0.512 (0.505 to 0.520). The pool was overloaded, and 4% of its requests failed.

`squeezed-audits`, in which audits also fall behind, was undecided at 0.513 (0.505 to 0.521) with K at most 32, and was not run again. The earlier floor passed it. `flood` has not been run, and two drills with long conversations [were ruled broken](../docs/known-issues.md#canaries).

**All figures from here on are from an earlier floor,** which went by the number of sessions and not by lateness. The table has one run each of `hearthmesh-lab drill scenarios/canaries/NAME.toml`: the tiny model, with 30% of canaries, of which over 8,500 were scored, on six cores of a very busy machine.

| scenario | late canaries | one volunteer | the first stage |
| --- | --- | --- | --- |
| `short-turns`: later turns and hang-ups, with volunteers that are quicker than the floor | 1.0% | 0.499 (0.491 to 0.506) | 0.502 (0.495 to 0.509) |
| `short-auditors`: the same while auditors die, freeze and stall | 1.9% | 0.503 (0.496 to 0.511) | 0.506 (0.498 to 0.513) |
| `gateways`: the same with four gateways and one auditor | 0.6% | 0.491 (0.484 to 0.499) | 0.505 (0.498 to 0.512) |
| `crowd`: about 160 users at once, on routes that are slower than the floor | 8.7% | 0.499 (0.492 to 0.506) | 0.494 (0.486 to 0.501) |
| `drafts`: with a draft model | 0.4% | 0.504 (0.497 to 0.511) | 0.500 (0.493 to 0.507) |
| `home`: over home lines, with a 70B's width | 0.02% | 0.507 (0.500 to 0.514) | 0.506 (0.499 to 0.513) |

A busy machine can hide a faint leak, and so can `crowd`'s slow routes. `home` also reports [replays that did not happen](bugs/bug-2700-short-prompts-pass-for-replays.md).
Requests that came while there was no auditor are left out. The intervals are too narrow where attempts share a conversation or a popular prompt.

A classifier that also reads content scores 0.63 on the stand-in, and 0.998 on the tiny model. Even so, in `told.toml` eight cheaters are told every canary, and all are flagged within 2,000 requests.
