# Measurements

Everything here ran on CPUs. The real models are SmolLM2 (135 million parameters) and Gemma 3 (270 million). A *drill* runs a scenario on real processes and checks each promise: `hearthmesh-lab drill FILE`.
**But for promise 5 and the row on hits, the figures here are from 2d87b90 or earlier, before the [fixes](what-the-fixes-cost.md), which made a language model's pool several times slower.** docs/promise-list.md, as of ca79087a, has what was seen after them.
Figures marked * are from [an earlier version](earlier-measurements.md), and have not been repeated.

## The promises

| promise | seen | more |
| --- | --- | --- |
| 1. No honest volunteer is flagged | None in any drill, nor in 100 simulated days of 4,000 volunteers. | [figures.md](campaign-figures.md), [noise-bound.md](../crates/audit/docs/noise-bound.md) |
| 2. Cheaters are flagged within 2,000 requests | All of 20,000 simulated ones, after 1,223 at most. All of 42 on real models, after 318 at most. [Nine drills of Gemma](bugs/bug-34-gemmas-tainted-answers.md) passed after the fixes. | `scripts/every-attack` |
| 3. Saved verdicts stay | None was lost in 2,037 random faults, nor in power cuts on 14 virtual machines.* | `scripts/fault-campaign` |
| 4. Answers go on without a majority | All 768,203 requests during those faults were answered.* | the same |
| Saved verdicts, revocations and hits stay | In 1,050 faults, hung disks and slow links among them, no verdict or revocation was lost, and [none of the 82 hits](fault-campaign.md#counting-hits) that could be counted. | `tests/promises/campaign.py` |
| 5. Canaries cannot be told apart | Held in drills of the stand-in and the tiny model. Only some of them have been run with the present floor. | [canaries.md](../crates/dispatch/docs/canaries.md) |
| Right answers | Each of 12,821 greedy tokens from `fp32` routes was the best by `transformers`.* | `checks/greedy.py` |
| Honest answers are seldom tainted | 2 of 12,928 `q8` answers on Gemma 3, where 1 in 1,000 is allowed. | `scripts/survey` |

[An independent record](independent-results.md) checks most of these from outside, while nodes fail under load. Of its last 794 checks, over 1.2 million requests and 967 faults, 786 held, none broke and 8 lacked evidence.
In a longer run on an earlier build, one honest answer of 360,015 was 3.2% off, from [honest underflow](bugs/bug-170-the-answer-that-was-3-percent-off.md) in `fp16`.

[rivals.md](../docs/capacity.md) sets the audit beside TOPLOC, DiFR and a fixed threshold.

## The cost

What we try hardest to lower is the CPU time that trusted nodes spend on each audited request. An *unverified* pool is the same with no signatures, canaries or audits.

| scenario | trusted CPU for each request | p99, against an unverified pool's |
| --- | --- | --- |
| `benchmark-llm.toml`: SmolLM2, 48 volunteers, 250 tokens a second | 212 to 220 ms, and up to 302 on a shared machine; unverified, 68 to 73 | 0.93 to 1.06 times; 1.02 to 1.11 with link delays |
| `benchmark.toml`: the stand-in | 1.35 to 1.37 ms; unverified, 0.56 | 1.00 to 1.06 times; 1.05 to 1.10 over home links; up to 1.9 when cores are short |
| `full-scale.toml`: 4,000 volunteers on the stand-in, 1,200 requests a second | 0.67 ms* | |

The first two rows are from older AMD processors. With AVX-512, SmolLM2 took 77 to 99 ms, on a busy machine. Auditors are two thirds of its cost, which is about four times the floor of its parts timed alone.
[The journal](less-arithmetic.md) has every run.

## Scale

On the tiny model, over home links, unless it says otherwise. The journal has the runs: [4,000 volunteers](full-scale-llm.md) and [growth](growth.md).

| goal | seen |
| --- | --- |
| 4,000 volunteers, 1,200 requests and 240,000 tokens a second | **105,000 tokens a second,** on 76 virtual machines. All 144,000 requests were answered, none wrongly, and its 40 cheaters drew 40 verdicts. One run, whose last checks were cut off. |
| What a token costs | 0.15 to 0.20 ms at a busy gateway, and 0.19 to 0.28 ms at each busy volunteer. |
| Memory and disk level off | Within 300 s, in a pool of 32 volunteers. |
| Eight gateways and auditors do 80% of eight times one's work | **Missed.** On the stand-in, one pair sustains 3,000 requests a second at best. Eight audited all of 19,200, but with a p99 of 4.5 s in the worst second. |
| Streams bear a lost gateway, auditor, or tenth of the volunteers | With 80 volunteers, no request failed, the longest pause was 2.7 s, and the gaps were back in 4 s. **Missed with 4,000,** on shared cores: pauses reached 18 s, and 11% of answers were unverified. |

## Against llama.cpp

[rivals.md](../docs/capacity.md#against-llamacpp) has a pool in integers. This is one with its original weights, over long lines. `scripts/against-llama-cpp` ran SmolLM2 on the same 8 cores, through the same calls, with greedy sampling. A pool has 8 stages and all its audits. Each figure is the median of three runs, with their range.

| | llama.cpp, 8 RPC servers | pool in `q8` | in `exact` | `q8` against llama.cpp | goal |
| --- | --- | --- | --- | --- | --- |
| one session over long lines, prose | 4.7 (4.4–4.7) | 5.3 (5.2–5.3) | 5.2 (4.7–5.2) | 1.1 | |
| with [guesses](../crates/dispatch/docs/sessions.md#guesses) | | 5.9 (5.5–6.8) | 5.5 (5.4–7.6) | 1.3 | 2: **missed** |
| the same, editing code | 3.9 (3.8–4.3) | 4.7 (4.1–4.8) | 4.6 (3.8–4.8) | 1.2 | |
| with guesses | | 9.4 (8.5–12.9) | 9.1 (8.6–12.0) | 2.4 | 2 |

These ran on a busy machine, with all answers checked.
A long line is 10 ms each way at each stage's machine. If any two machines are 10 ms apart instead, `q8` gives 8.4 against 4.8 on prose, with no guesses.
llama.cpp's own guessing was left off. Ours gains less at a temperature above 0, and adds 10 to 25% to an audit ([more](guesses.md)).

## Cheaters that choose words gently

Of those that did so on 5% of their sessions, all were flagged in time at 0.9 of the bound, 76% at 0.7, and 34% at 0.6.
