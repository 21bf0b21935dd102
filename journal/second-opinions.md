# Who pays for the coverage

**Since removed; `54ca1d5` is the last commit that has second opinions,** with their proof, figures, campaign and scenarios. Promise 2 held with them only while few enough
volunteers of each stage would lie for a cheater, which nothing can enforce. And with a language model, a second would need a whole session's activations: one more stranger who
sees what a user wrote. The rest of this page describes that commit.

At real size, recomputing 17% of hops on trusted machines takes some 700 GPUs like a volunteer's, where the cooperative budgeted for 2%
([../docs/capacity.md](../docs/capacity.md)). So both sides were built: trusted recomputation of every drawn hop, and **second opinions** (`4f6d5d4`), in
which another volunteer of the same stage repeats the hop first. Both are on main, because which is better depends on the model: `bad_seconds` in the pool
file turns the second on. [../docs/statistics.md](../crates/judge/docs/statistics.md) has the proof, and [../docs/figures.md](campaign-figures.md) the simulated cheaters.

## Three ways for a second to fail

| the second is | what was done |
| --- | --- |
| an accomplice | The operator states a share *b* of bad seconds, and the draw is widened to 15.5% / (1 − *b*). |
| lazy | It counts as bad. Spot checks of 3%, and injected canaries, expose one that clears everything. One that declines is replaced by an auditor. |
| of a noisier class | It does not run its own kernels. It computes the exact reference and the first's bound, as an auditor would, so its class hides nothing. |

The obvious design has the second sign its own output, and the auditor compare the two. But then the two noises add, and a bf16 second hides all
that an fp32 node could do at a thousand times its bound. The price of the exact reference is that a second needs the stage's weights in this program, so a
volunteer with its own `--backend` and no model file declines.

## Figures

Simulated, 4,000 volunteers for an hour with 1% cheaters, at `2b9ab32`:

| stated share of bad seconds | none used | 0.1 | 0.2 | 0.5 |
| --- | --- | --- | --- | --- |
| hops that trusted machines recompute (goal: 3%) | 16.9% | 2.5% | 2.6% | 2.9% |
| hops that volunteers repeat | 0 | 18.6% | 20.6% | 31.8% |

On 80 real volunteers, with `scripts/compare scenarios/benchmark.toml same 'bad_seconds = 0.2'` or `scenarios/second-opinions.toml`. This is one pair of the latter, on a busy machine:

| | without | with *b* = 0.2 |
| --- | --- | --- |
| hops that trusted machines recompute | 17.2% | 2.5% |
| trusted CPU a request | 0.77 ms | 0.75 ms |
| bytes on trusted links, for each answer | 39 kB | 66 kB |
| volunteers' CPU | 143 s | 156 s |

## The choice

**Off by default.** On the stand-in it saves nothing, since passing two tensors on to a second costs an auditor as much as recomputing the hop. And it has two
costs that no figure shows. Promise 2 then rests on the operator's word about *b*, which nothing can check; at a true share of 0.4, with 0.2 stated, the chance of a miss
is 3 × 10⁻⁵. And a fifth of all requests are seen by up to eight more volunteers.

**For the real model, turn it on.** There a hop has some 22,000 times the arithmetic, and needing only a sixth of the trusted GPUs is worth 70% more trusted bytes.

Tensors go to the second by way of the auditor. Sending them straight would save those bytes, but would tell the first who its second is.
