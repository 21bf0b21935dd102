# A small model drafts

**The problem.** Over home lines a token of SmolLM2-1.7B takes 200 ms, of which 160 are delay. Guesses [looked up](guesses.md) in the session's text gain next to nothing on prose.
A row more costs a step 2 to 6 ms, since the weights are read once, and a token of SmolLM2-135M takes the gateway 5 to 7.

## How many drafts

The drafter picks with the session's settings and seed, so it has the answer's Gumbel noise. A model that drafts for itself is never wrong at any temperature, which a property test holds.
A fixed number of drafts would waste what the drafter knows. For 333 drafts of greedy prose:

| the drafter's probability | under 0.2 | to 0.4 | to 0.6 | to 0.8 | to 0.95 | above |
| --- | --- | --- | --- | --- | --- | --- |
| right | 27% | 46% | 67% | 74% | 88% | 100% |

So it goes on while the chance that all are right, times what a token now takes, exceeds a draft's and a row's time. Below 15% no row is sent, for the audits' sake; no other limit was tried.
That gave 2.9 tokens a round trip, for 1.8 rows a token. Odds are corrected by the session's own record only, since a shared one would carry something of other users' text.

## What it gains and costs

The row `prose` of `scripts/against-llama-cpp`: 192 greedy tokens, prompts included. Everything shared 4 cores of a machine with a load of 50 to 80.

| | tokens a second | gateway's CPU, s | auditor's | volunteers' |
| --- | --- | --- | --- | --- |
| llama.cpp, RPC servers of 1, 2 and 4 threads | 1.9, 2.3, 1.8 | | | |
| no guesses | 4.6 | 1.6 | 3.2 | 18.8 |
| looked up | 4.8 | 1.7 | 3.7 | 20.7 |
| drafts, no canaries | 11.8 (9.5 on other prompts) | 5.7 | 4.1 | 9.5 |
| drafts, default settings | 9.3 (7.1 and 8.0 on others) | 5.0 | 5.6 | 11.5 |

Each is one run, and llama.cpp's own drafting was off. Its runs suffered from the load: with the far smaller 135M it has made 4.7 on these lines, which is the safer figure to double. **With canaries, drafts fall short of twice that.**
Two answers say little of the auditor, whose time is mostly probes and chance. It computes each run between rewinds as a step of its own, so an audit is no longer one pass over the weights.

**The floor came next.** With canaries, the first runs made only 5.6 and 7.1: the [floor](the-floor.md) allowed a token every 140 ms. So a session that keeps up with its floor sends no guesses.
Letting the auditor draft for displaced answers would lower the floor further. That is not built.

## Canaries

A canary drafts for its user's answer, and sends as many rows of its own, which are made right or wrong to match. We took that to be enough. The red team was given the number of guesses in each step,
the rewinds, and the gaps by a step's size. In `scenarios/canaries/drafts-coarse.toml` it then had an **AUC of 0.859** (0.849 to 0.869).

There the draft model is the reference itself. A displaced answer is the reference's, and a user's drifts with its volunteers, so only users' drafts can be wrong. Any draft model that is nearer to the reference
has some of that. So only routes in `exact` get drafts, where both answers have the same bits.
The same drill then kept the promise, with 0.493, and 0.500 (0.485 to 0.514) at the first stage.
In `drafts.toml` one volunteer then had 0.502 (0.479 to 0.525), and the first stage 0.514 (0.491 to 0.537). With 1,058 canaries scored, that is too short to show 0.52. Its first stage saw 60,075 drafts and 5,512 rewinds.
Run for 660 s at 63796f91, with 5,504 canaries scored, its highest AUC was **0.517 (0.508 to 0.526)**. That still does not show 0.52, and the interval now leaves out 0.5, so there may be a faint leak. [It was found later](two-faint-leaks.md), and was not the drafts'.

## Smaller choices

- Drafting ends before the session hears of the pick, so it never counts toward a volunteer's time. The first token does not wait: the drafter reads the prompt during the next trip.
- The draft model lies in its model's folder, so a change of model leaves it behind with no code for that.
- The links' share of a trip is the sum of the route's pings. The whole trip would not do, since a large model's arithmetic alone takes over 50 ms.

## Left

- A later turn still takes over only the rows before the first rewind, so with drafts it computes nearly all of the earlier answer again.
- The head picks a step's rows one by one, and drafts ignore grammars.

## Jitter looked like a queue

A route was busy, and got no guesses, while its steps took 1.5 times their best. Where the best is a few milliseconds, late wake-ups alone do that: on a busy machine the test of `--guess-above-ms 0` failed 7 times in 12.
A wait is now held against at least 50 ms. Default pools guess only on slower routes, so nothing changes for them.
