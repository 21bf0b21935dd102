# Holding a whole route against the reference

Two attacks at 78f843c had one cause: an audit looked at each hop alone. A neighbour handed an honest `q8` volunteer rows of about 4e-6 and had it flagged in 15 s.
And a first stage that stayed at a drift of 0.9 dictated 60 of 60 answers, all of which became `checked`. Both need the reference's own run from the session's tokens, so one
object (`Expected`) computes it once, and only as far as it is asked.

## Choices

| question | chosen | the other way, and why not |
| --- | --- | --- |
| Which KL divergence? | The larger of the two directions. | One direction sees a token that is forced, the other a token that is forbidden. For small errors they agree, so the larger costs the honest next to nothing. |
| On which sessions? | Every one whose whole route is audited. | A smaller secret share saves CPU, but a sign needs several moved answers among 2,000 requests, of which only a fifth are drawn. Skipping the test when all hops are quiet is unsound: a push of an honest row's size flips two thirds of close choices. |
| After a hit? | Not tested. | The answer is tainted anyway, and its moving would be a sign against seven honest volunteers. |
| Where is the near limit measured? | On the rows that the hit rests on. | On the whole session, a cheater could make all its hits void with one far row at the end. |
| An old hop whose first input is gone? | Its hit taints and is no evidence. | Stage 1 holds that input too, and is asked. Promise 2 counts only on unsettled attempts, whose input the gateway has. |

A route that is all in `exact` is cleared from hashes alone. That costs one pass where a coarse route costs two, and no volunteer can veto it by losing its disk.

## The attacker

`choose-words` used the head's direction for a token, which is right only at the last stage. It now differentiates the row through every later stage, on a small tape in
`lab/src/attack/gradient.rs`. Finite differences would have needed no second forward pass in the code, but take one row for each channel: 576 on SmolLM2.

## Honest routes

Eight stages of the built-in engine, all in one class, on the ordinary prompts of `checks/greedy.py` with 32 greedy tokens each, on virtual machines:

```sh
checks/greedy.py prompts 1 32 | cargo run --release -p hearthmesh-engine --example survey_routes MODEL.gguf q8 32
```

| | sessions | far at 0.2, worst stage | at 0.3 | at 0.5 | median divergence | over 0.3 nats |
| --- | --- | --- | --- | --- | --- | --- |
| SmolLM2, `q8` | 6,464 | 0.71% | 0.34% | 0.19% | 0.008 | 1 |
| Gemma 3, `q8` | 6,464 | 3.7% | 2.2% | 1.8% | 0.016 | **25** |
| the same, with no dither | 6,464 | 3.6% | 2.2% | 1.7% | 0.016 | 30 |
| SmolLM2, `bf16` | 808 | 0.1% | | | 0.001 | 0 |
| Gemma 3, `bf16` | 808 | 1.4% | | | 0.0007 | 0 |

The `bf16` rows are from before that engine rounded its input. An earlier run of SmolLM2 in `q8` had 2 over the limit in 3,030.

The starting design had one limit of 0.2, from 1,300 sessions. It misses the promised 2% on Gemma, so that family has 0.5, which only just meets it: the tail is of rows that go another
way altogether, and no limit removes those. The price is more room for a framer there.

**Gemma in `q8` misses the promise that under 1 in 1,000 honest answers fail:** 3.9 do. We guessed that the dither was to blame, and then that taking the larger direction was.
Neither is: each direction alone gives 22 and 21. Over half are prompts of 10 to 13 tokens, and the promise allows no limit above 0.3.
Such an answer is marked `tainted`, and nobody is blamed.

The cause is mostly the matrices whose weights come in blocks of 256, for which ggml rounds activations in blocks of 256 too. On 4,560 short prompts, with the engine changed by hand:

| those matrices | median divergence | over 0.3 nats |
| --- | --- | --- |
| as they are | 0.016 | 16 |
| rounded again, to `Q8_0` | 0.007 | 4 |
| in `f32` (3,040 prompts) | 0.004 | 1 |

Neither was kept. `Q8_0` only reaches the limit, nearly doubles a large model's memory, and adds an error that no shadow models. And the bound must still hold llama.cpp's own blocks,
so a finer engine would leave it looser than the 8 times that promise 2 allows (estimated, not measured). On the drill's prompts of 8 tokens the miss is larger: 12 of 15 drills of Gemma failed `tainted_receipts`
with 11 to 16 honest answers tainted in the three that we read, of 4,460.

## What it costs

Three runs of each, in turn on 32 cores, with `benchmark-llm.toml` cut to 75 s:

| | trusted CPU for each audited request, ms | of which the auditors', s in all |
| --- | --- | --- |
| 78f843c | 252, 262, 262 | 66, 73, 71 |
| 4c20521 | 493, 398, 387 | 217, 162, 157 |

The reference's run and the head, twice for each token, should a little more than double an audit, and that is about what is seen; the parts were not timed apart. The first stage's reference
is computed twice, which would be easy to save. A pool in `exact` pays none of this.
