# The floor: the prompt leaves at once, and a later turn counts its new rows

## The problem

A canary needs each token of the answer that it displaced, so no session may be faster than the gateway's reference ([bug 62](bugs/bug-62-canaries-take-a-requests-place.md)).
That is all that is needed, and the pace asked for more in three ways. The wait came *before* the prompt left, so the reference's time and the volunteers' were added up. A later turn was charged for its cached rows,
since the reference threw a displaced answer's caches away. And the reference is a few unbatched threads. We knew from `scripts/against-llama-cpp`: on SmolLM2-135M a later turn's first token had gone from 0.3 s to 15 s, and one stream from 30 tokens a second to 14.

This entry removes the first two. The third is [left](#what-is-left), and it is the one that holds a stream back.

## What was built

**The floor** (`gateway/pace/floor.rs`) gives each token an earliest time, counted from the session's start on the pace's clocks. It is not counted from a step's return, so a volunteer who answers at once, or late, moves nothing.
The type holds a place, the costs and a range of rows, and nothing of the coin. The driver waits for it between a step's return and the pick. A hang-up or a refusal ends that wait, so the driver lost its own timer for refusals.

**The shelf** (`gateway/reference/shelf.rs`) keeps a displaced answer's caches for as long as its turn can be followed. Whether a floor counts new rows only is decided by the parked turn, which real and displaced conversations have alike.

| choice | other options | why |
| --- | --- | --- |
| Every prompt waits 20 ms, and 20 µs a row, for a canary's to be made up. | No wait. Or make one up for every session. | With no wait a canary leaves later. Making up for all is not equal either: only a canary's short prompt is written to disk. The two constants are guesses, and a canary that overruns them counts as late. |
| The wait is between the return and the pick. | Hold the return back, like a slow link. | The timeouts would learn the floor, and hedge on it. |
| A prompt leaves at most 30 s before its floor. | Always at once. | Volunteers drop a session after 60 s, and would be penalised for it. It also keeps a crowd that will be refused away from them. |
| A conversation whose caches are lost begins anew, with a new coin. | Compute them again, and be late. | A conversation that ends is common, and a pause of seconds is not. |
| The user with most on the shelf loses its oldest. | The oldest of all. | Users can keep only displaced conversations ([bug 700](bugs/bug-700-later-turns-choose-displaced-answers.md)). Many of them together can still push out another's long one. |

None of the other options was built. The cost is a third room for caches, as large as the first (1 GiB, or four contexts), volunteers' work on prompts that are then refused, and their sessions staying open while the floor is waited for.
A canary whose first token is late used to leave late, which showed little. Now it pauses after its prompt.

## What each change gained

SmolLM2-135M in `exact`, eight stages with no delay, one user and default settings. Three pools stood side by side on four cores of a busy machine (load 32 to 47 on 32), with a build at the lowest priority on the same cores.
They took turns three times, and gave the same answers. Each cell has the three runs.

| | ca79087a | the prompt leaves at once | and new rows only |
| --- | --- | --- | --- |
| first token after 30 words, s | 0.53, 0.64, 0.81 | 0.52, 0.47, 0.61 | 0.46, 0.48, 0.56 |
| first token after 500 words, s | 3.84, 3.74, 4.68 | 2.87, 3.29, 3.67 | 3.62, 3.15, 3.56 |
| a later turn that adds 18 words to those, s | 3.71, 3.64, 4.28 | 3.02, 3.38, 3.88 | **0.42, 0.42, 0.47** |
| one stream of 48 tokens with its prompt, tokens/s | 21.6, 18.1, 13.3 | 19.6, 19.4, 14.5 | 16.2, 17.2, 14.8 |

Leaving at once saves the volunteers' time, which is about a fifth here. It should be more on slow links, which were not timed. A stream gains nothing: it stands on the floor, at half of one thread's speed. Its lower figures in the last column
have no known cause. Each pool times its reference once and probes for itself, and neither change touches a token's allowance.

## Promise 5

`scenarios/canaries/short-turns.toml` has later turns, hang-ups and bursts, with 30% of canaries. Its links have no delay, so volunteers answer long before the floor and would see any wait. All runs are here, on four busy cores, with the highest deciding score of each.

| programs | seconds | canaries scored | one volunteer | the first stage | late | ruling |
| --- | --- | --- | --- | --- | --- | --- |
| the prompt leaves at once | 200 | 4,450 | 0.503 (0.493 to 0.514) | 0.499 (0.489 to 0.509) | 9 of 5,459 | kept |
| and new rows only | 290 | 6,459 | 0.501 (0.492 to 0.509) | 0.514 (0.505 to 0.522) | 19 of 7,894 | **too few to tell** |
| the same | 400 | 8,679 | 0.497 (0.490 to 0.504) | 0.499 (0.492 to 0.506) | 16 of 10,686 | kept |
| with `weights = "w8"` | 240 | 5,115 | 0.512 (0.502 to 0.521) | 0.510 (0.501 to 0.520) | 0 of 6,415 | **too few to tell** |
| the same | 400 | 8,437 | 0.506 (0.499 to 0.513) | 0.501 (0.493 to 0.508) | 0 of 10,534 | kept |

The second run's interval passes 0.52 and leaves out 0.5. The larger set of features scored 0.506 there, and reading found no path from the coin to a time. Its taps were not kept, so no feature could be looked at.
One longer run was then fixed as the one that decides. The two together give about 0.505 (0.500 to 0.511). A guess at the cause: the turns of a conversation share a coin, and the interval takes them for independent.

The runs in W8 went the same way, and together give one volunteer about 0.508 (0.502 to 0.513). That is within the promise, but it leaves out 0.5, so **there may be a faint leak.** The reference now works while the canary's prompt
is out, and in a drill it shares the volunteers' cores. To find out, run the drill with the gateway on cores of its own, and on ca79087a, which has never run this scenario.

No request failed in these. Later turns took over only a tenth of all prompt tokens there, and the shelf was never full, so a lost cache has been tested in the shelf alone. A drill with faults and `tests/manual/late_canaries.py` were run later, when the floor was [checked independently](checking-the-floor.md).
In virtual time, which runs none of this code, `conversations` scored at most 0.505 (0.498 to 0.511) on 8,349 canaries, and `--leak replays` is still found.

## "Canaries were replayed"

`scenarios/canaries/silent-fifth.toml` reproduces it: 200 requests, 54 canaries, and `canary_secrecy` broken. The red team was wrong. It knows an input by its first step, of at most 128 rows. With a longer prompt, a retry in mid-answer begins with the same step,
and `answered_again` counted it as a second answer. It now passes over an attempt whose prompt is the earlier one's plus the tokens that were seen since, and such an attempt does not raise the allowance.
The very same taps are judged replayed before the change and not after it. A canary that begins anew still counts, and retries must still be as rare as users'.

## What is left

This was the plan. [auditors-compute-displaced-answers](auditors-compute-displaced-answers.md) and [overloads](overloads.md) say what became of it.

**Overloads.** Sixty users who send short prompts at several times what a pool of the tiny model carries should each have a token or an error within 31 s. Waits of 40 s had been reported. In two runs with the floor, on three busy cores,
12 of 11,334 and 5 of 10,944 requests still waited longer, for 32.4 s and 31.3 s at most. By reading, a request has 25 s in its user's line and 4 s for its first step, and a saturated gateway adds the rest.

A refusal at once needs the users' lines in `api/admission.rs` to refuse a newcomer when the line's own rate of service says that its turn will not come within 25 s. Today it waits for that long first.
In an overload a long prompt is still refused at 28 s though it is making progress, so [461](bugs/bug-461-no-limit-on-the-paces-wait.md) and [990](bugs/bug-990-a-crowd-at-slow-volunteers.md) stay open. Streams now have keep-alives, so for them that limit could become one on progress. The tests of 461 demand the 30 s, and would have to be replaced.

**Auditors as the source.** The session sees the reference through `Seat` (`take_over`, `forward`, `pick`, `keep`) and `Costs`, and the floor through `Costs` alone. So:

1. `Seat::forward` becomes a call to one auditor, with the rows and the time at which they are due. The auditor puts them in its batches, earliest first and ahead of audits. A `Kept` names an auditor and a cache there.
2. The gateway keeps the head and the sampler, so each token is a round trip. `Costs::tokens` gains that trip, and the probes become calls of a fixed size at fixed times, to every auditor alike.
3. A batch costs little more than a row, so the clocks' `threads` becomes the rows of a batch that are reserved for displaced answers. That ends the slowing by crowds.
4. If an auditor dies, the seat replays its input at another. When the tokens written ahead run out, the canary ends like a change of route and the user's request is replayed on volunteers. That counts as late.

Neither answer to bursts was built: first tokens in a virtual queue, or a request that goes as itself and is surely audited. Bursts still slow the clocks.
