# Sizing a cheater's push on a session

**Problem.** A scenario gives a push as a multiple of the noise bound. On the stand-in the cheater computes that bound and searches for the size. On a language model
a row's bound takes 13 passes over the whole session so far, at every token, and the stream would stall. An audit's shadows are secret, too, so no size can be exact.

**Chosen.** A push is sized by `least_limits`, the bound before any shadow has widened it, which costs nothing.

- At strength 1 or below, it is also scaled by the share that a session's mean may use. Shadows only widen, so it stays inside.
- Above 1, it is multiplied by the widening that nine rows in ten stay under: 1.9 for `fp32`, and 1.5 for the rest.
- When the session has ended, the cheater audits it on another thread, and its diary says whether it was beyond the bound. So an inexact size cannot mislead the scorer.

Widening, over 384 rows of natural prompts, 48 at each of 8 stages (median, 90th percentile, most):

| | `q8` | `fp32` | `bf16` |
| --- | --- | --- | --- |
| SmolLM2 | 1.09, 1.41, 52 | 1.42, 1.92, 13 | 1.20, 1.55, 6.1 |
| tiny | 1.23, 1.46, 2.1 | 1.62, 1.94, 2.3 | 1.21, 1.42, 2.0 |

`steer` at 0.9 then drifted by 0.68 to 0.81 on stage 3 of SmolLM2 (8 sessions). Gemma was not measured.

**Built, and lost** (4b850b8). The cheater computed the real bound once, on a sample session of 40 rows, and searched for the size there. That seemed safer, since it
knew no constant of the bound. But one session's widening says little about the next one's. These are SmolLM2's worst rows, under the first, wider bound:

| sample | `one-row` at 1.5, `q8` | `steer` at 0.9, `q8` | `steer` at 0.9, `bf16` |
| --- | --- | --- | --- |
| made-up rows of typical sizes | 2.0 to 4.3 | 0.95 and 1.12 | not measured |
| random tokens through the real stages | 1.4 to 2.4 | 0.90 and 1.06 | 1.29 and 1.87 |

A cheater that means to stay inside the bound and does not would make a test of colluders pass for the wrong reason.

**Shortcuts** need no size. Their worst drift on stage 3 of SmolLM2, in 4 sessions each:

| declared class | `cheaper`, 4 bits | `small-cache` | `forget`, 128 rows |
| --- | --- | --- | --- |
| `q8` | 4.2 to 6.6 | 0.67 to 0.75 | 1.3 to 2.0 |
| `bf16` | 9.6 to 25 | 1.2 to 1.3 | 1.8 to 3.7 |

So a volunteer that declares `q8` can keep its KV cache in 8-bit floats and stay inside the bound.

**`choose-words` is weak before the last stage.** It pushes along the head's own rows for the two tokens, which the residual stream carries to the head, since the reference
has no backward pass. At strength 0.9 on SmolLM2 the second token won 32 times of 40 from stage 8, but 2 from stage 4 and 1 from stage 1; noise of that size won 1, 1
and 0. A push along the true gradient does much better at early stages. Finite differences would cost 576 passes through the later stages for each token. A test of
"nobody else chooses your words" at an early stage needs a backward pass first.
