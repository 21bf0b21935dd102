# Making integers the default

## The problem

A converted pool took only `exact`. To be the default it had to take the coarse classes and `--backend` too, with their baselines and self-checks. The
difficulty is that there are then two references. Coarse kernels lie around the `f32` one, and a single token of the integer arithmetic can be further from
that than the 0.3 nats of a full check.

## Decisions

**One hop in `exact` makes its whole route so.** The rule is in `Volunteers::exact`, which first attempts, retries, later turns and the test for an outdated
attempt all ask. So a term in quarantine that begins in mid-answer replays the session in integers, and a cache is handed on only within its class.

**Seats are not dealt by class.** That was the plan, from the figure that with 5% coarse volunteers only 0.95^8 = 66% of routes are all `exact`.

| with 5% coarse volunteers in eight stages | routes in `exact` | |
| --- | --- | --- |
| each hop in its own class | 66%, calculated | mixes the references |
| coarse volunteers seated together | 95%, calculated | Declaring a class would pick one's neighbours from a twentieth of the pool, which is what colluders want. |
| **one `exact` hop decides** | 4,000 of 4,000, in a test of the dispatcher | Every volunteer had 150 to 250 hops, where 200 is its share. |

The price is that a lone `--backend` among volunteers in `exact` is never called. The volunteer says so when it starts. A cheater that alters only coarse hops has nothing to alter there.

**Coarse classes get the converted weights as `Q8_0`.** The converter had calibrated on `f32` matrices. Those take four times the memory at an auditor, and
ggml rounds no operand for them, so `q8` would have been `fp32` under another name. They were not run. The second rounding is part of the coarse reference, so it is no drift.

**A converted stage has a new file name.** The documented backend waits for `stage-N.gguf` and loads it with other people's readers. So that name is kept for an ordinary file, which the volunteer
writes. A NumPy backend that had the tiny model's source weights instead had a drift of 6,500 as `fp32` and 3.9 as `fp16`, and passed as `q8` at 0.29. That is above what the self-check keeps, and
no real model was tried.

**`evidence check` converts the source again,** since W8 has the same bytes everywhere. It first tries the file as it is, which is quicker.

**The cache of conversions is keyed by the converter's source code,** hashed at build time, because a version number would be forgotten. SmolLM2 135M takes 14 s the first time and about 1 s afterwards.
The first key hashed the file that was named, which is wrong for a GGUF in several parts. It now hashes the model that was read.

**A shape that integers cannot compute is served unconverted,** with a message, since such files worked before and lose nothing. A model that converts badly is still refused.

**A scenario's default classes stay coarse,** so that scenarios written elsewhere test what they did. The simulator measures coarse errors on the source weights, and uses the real rule for routes.

## What the flip found

- A gateway with no canaries read the integer head at its first request, and stopped if it was out of open files just then. It now reads it at its start.
- A comparison held a coarse answer against the integer run. It now uses both runs, if every stage has a coarse member.
- Eight test files had a backend beside a neighbour in `exact`, and would have passed it by. Their neighbours are now coarse.
- An `fp32` route no longer gives the tokens of an `exact` or a displaced answer. Tests that counted on that now serve in `exact`.

## Figures

One run each, on four cores of a busy machine, with other runs beside them. So none says anything about speed.

| run | result |
| --- | --- |
| `tests/manual/mixed_checks.py`, tiny model, 4,030 ordinary prompts of under 500 characters, 16 tokens | All were `checked`: 1,984 on coarse routes, and 2,046 in `exact`. |
| `survey_routes`, eight stages of `q8`, such prompts, 32 tokens, SmolLM2 135M | 0 of 410 moved. The median was 0.006 nats and the most 0.035. 22% of steps were replaced. |
| the same, Gemma 3 | 0 of 357 moved. The median was 0.006 and the most 0.053. 14% were replaced. |
| `language/flips.toml` | 1,035,024 hops, no honest one in quarantine, and nobody honest flagged. The cheater was flagged after 135 requests. |
| `language/mixed-classes.toml` | 1,795 of 1,795 answered, none wrongly. The coarse cheaters were flagged after 47 and 13 requests. |
| `language/turns.toml` | 7,462 of 7,462, none wrongly. The cheaters were flagged after 24 and 69. |
| `language/attacks.toml` | 4,434 of 4,434, none wrongly. All 15 that alter rows were flagged, and nobody honest. |
| `language/kills.toml` with `weights = "w8"`, and so in `exact` | 215 of 215, none wrongly. |

## Left

- The real models' answers are too few to show 1 in 1,000 by themselves. The bound's tightness and its attacks were not measured again on converted weights.
- `language/cheaper.toml`, `hang-up.toml` and `kills.toml` in their coarse classes, the recorder's scenarios and the record of the promises have not run since the flip.
- An auditor reads a stage's file again at its first coarse audit, and stops if the file has been damaged meanwhile.
- A coarse volunteer counts its sessions at 2,048 rows, and a converted pool books them at 256. So it is given fewer long sessions than it has room for.
