# How low the floor of a lone session may be

## The problem

With canaries one stream of the 1.7B gave 13 tokens a second, and 23 without. A prompt of 2,000 tokens took 13.6 s, and 3.5 without. **Little of that was had back.**

## Where the time goes

On four cores that all nodes share, the gateway logged 30 ms for a lone row, 1.7 ms for a row of many, 1.2 ms for the head and 0.3 ms for the trip. So 2,000 tokens are about 3.6 s of work, as they are for volunteers. The costs are right, and the rest is slack:
2.0 in an idle pool, and 2.8 to 3.6 once probes met the volunteers' work.

**On shared cores twice is the limit.** A canary and its displaced answer are two computations on the same cores. With a lower floor, the canary would be the session that takes longer. So the best there is about 7 s, and 16 tokens a second at that speed.

An auditor with a machine of its own needs less: 4/3 for the quarter that audits keep, times 9/8 for probes, which is 1.5.

## What was built

A session that can have no other displaced answer beside it is allowed 1.5 times what probes take, if that is under twice their best. The allowance rises to twice as other sessions could fill the auditor.
It goes by a mean of some 16 probes, and one slow probe suspends it. By calculation it gains a third more tokens a second at most.

| not built | why |
| --- | --- |
| Give the user a token as soon as it is back, and hold only the next step. | A hang-up or a next request would come sooner after a real answer. |
| Run on with dummy steps, and hold only the last token. | The whole answer comes no sooner, and that is what is timed. |
| Leave volunteers' work out of the probes. | A displaced answer meets it too. |
| A probe of many rows, for prompts. | It might bring 10 s nearer to 7, but adds 0.16 s or more to every first token. It is the next thing to try. |

## Measured

The 1.7B through the functions of `scripts/against-llama-cpp`: two answers of 64 tokens, and then the long prompt. These are **single runs,** in this order, and the machine's load rose to 200 on 32 cores meanwhile.

| cores | programs | tokens a second | first token after 2,000, s |
| --- | --- | --- | --- |
| four, shared | before | 15.7 | 12.1 |
| | after | 18.5 | 9.8 |
| two for the auditor, two for the rest | before | 6.0 | 31.0 |
| | after | 7.0 | 27.5 |
| four, shared | after, with no canaries | 13.3 | 4.6 |

They show no gain that can be relied on. The last row is slower than the second, so the noise is larger than the differences, and the later programs have other changes too. Answers were not checked.
No canary fell in these runs, so **how many are late at the lower slack has not been measured on a real model.** [Later drills](two-faint-leaks.md#the-rulings) had none late, but seldom had that slack.
