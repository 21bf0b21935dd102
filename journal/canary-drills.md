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
