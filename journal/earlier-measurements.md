# Earlier measurements

The page of measurements as it stood at `83aca7f`.

Honest machines round differently, so a volunteer is held to a *noise bound* for its *class* of arithmetic, such as `q8` or `bf16`. To be *flagged* is to be blamed
by a verdict. `hearthmesh-lab drill FILE` runs a scenario on real processes and checks each promise. [outside-check.md](../tests/README.md) has independent
checks, from the public interface alone.

The models are SmolLM2 (135M) and Gemma 3 (270M), on processors.

## With the class `exact`

`scripts/every-attack MODEL.gguf FOLDER` made the first three rows, on virtual machines of 8 cores. Each drill had cheaters at the first, a middle and the last stage, and nobody honest was flagged.
Twenty of the drills on SmolLM2 were run again at `550ddfb`, after mends to the judge and the bound: all passed, and the slowest verdict took 393 requests.

| | seen |
| --- | --- |
| Beyond the bound on 5% of sessions | All 90 cheaters were flagged, in 15 attacks on each model: the slowest after 370 requests on SmolLM2, and 512 on Gemma. |
| Inside the bound, going on in quarantine | All 20 were flagged: `choose-words` at 0.9 on 5%, a steady push at 0.5, and split pushes. On SmolLM2 the last two first altered up to 163 answers. |
| Inside the bound, behaving in `exact` | Steady and split pushes were in quarantine within 93 requests. On SmolLM2, `choose-words` altered at most 6 of 2,331. |
| What else those 42 drills found | 16 of the 21 on Gemma failed, because [honest answers are tainted too often](../docs/known-issues.md) there; in one, 7 of 4,460 answers were also `unverified`. One on SmolLM2 failed because an honest route's answer had a token that the reference rules out, once in some 85,000; the cause was not found. |
| **Trusted CPU** on `scenarios/benchmark-llm.toml`, cut to 75 s | **387, 398 and 493 ms for each audited request,** against 252 to 262 at `78f843c`, run in turn on 32 cores, and 129 to 134 unverified. All of the rise is the auditors'. The pool gave 228 to 236 tokens a second, which is the load offered. |
| Its p99, against an unverified pool's | First token 1,333 to 1,550 ms against 1,439 and 1,658; gap between tokens 736 to 915 against 899 and 940. |
| Trusted CPU on the stand-in's `benchmark.toml`, cut to 45 s | 1.15 to 1.26 ms, against 0.86 to 0.93. Its p99 was 46 to 61 ms, against 38 to 52. |
| Honest work inside the bound | [noise-bound.md](../crates/audit/docs/noise-bound.md) |
| Honest answers near the reference's | [audits.md](../crates/auditor/docs/audits.md) |
| Canaries | [canaries.md](../crates/dispatch/docs/canaries.md) |
| Simulated pools | [figures.md](campaign-figures.md) |

## On language models, before `exact`

| | seen | command |
| --- | --- | --- |
| Right answers | Every one of 12,821 greedy tokens from `fp32` routes was the best by `transformers`, on prompts of up to 2,688 tokens. On `q8` routes, 2% to 3% were not ([more](first-real-model.md)). | `checks/greedy.py` |
| A cheater is flagged | One that uses 4-bit weights on 5% of its requests: after 82 requests, or 167 if it also hangs up. Nobody else was. | `hearthmesh-lab drill scenarios/language/cheaper.toml`, and `hang-up.toml` |
| Streams outlive their volunteers | With a volunteer of each stage killed in turn, all 215 streams were complete and right, in each of three runs on 32 cores. The longest pause was 2.3 to 3.7 s, where a first token took up to 1.7 s at p99. | `hearthmesh-lab drill scenarios/language/kills.toml` |
| Speed | 225 to 246 tokens a second in all, from 48 volunteers on one machine of 32 cores. That is the load that the scenario offers, and not the most that the pool can do. | `hearthmesh-lab drill scenarios/benchmark-llm.toml` |
| Trusted CPU | 258 to 277 ms for each audited request, half of which an unverified pool spends too. At p99, the first token takes 0.94 to 1.04 times as long as there, and the gap between tokens 0.86 to 0.99 times. | `hearthmesh-lab drill scenarios/benchmark-llm.toml` |

## At full size, on a stand-in

The *stand-in* is one feed-forward block for each stage, cheap enough to run 4,000 volunteers on one machine. `campaign` stands for
`hearthmesh-lab campaign`, which simulates; [figures.md](campaign-figures.md) has those runs in full. **But for the row on canaries, these figures are from before
`exact`, and most from before requests became sessions of many steps.** Since then trusted CPU on `scenarios/benchmark.toml` has risen by 11% to 21%, and its p99 too ([more](first-real-model.md#what-it-cost-the-stand-in)).

| promise | seen | command |
| --- | --- | --- |
| **1. No honest volunteer is flagged.** By proof, one chance in a million for the whole pool, ever. | None in 100 simulated days of 4,000 volunteers (40 pools of 2.5 days), nor in any drill. | `campaign honest-days` |
| **2. Whoever alters 5% of its traffic is flagged within 2,000 requests.** By proof, all but one in a million. | All of 100,512 simulated cheaters at 1.05 times the noise bound: after a median of 43 requests, and 1,314 at most. | `campaign edge` |
| **3. Saved verdicts never vanish, revert or change order.** | None did in 2,037 random faults on real processes, or with power cuts on 14 virtual machines. | `scripts/fault-campaign DIR`; [the machines](separate-machines.md) |
| **4. With no majority of verifiers, answers go on, marked unverified.** | All 768,203 requests of those 2,037 faults were answered. Verdicts resumed at most 2.7 s after a leader was lost. | the same |
| **5. Canaries cannot be told apart by size, timing, source or rate.** | **Missed.** A trained classifier's AUC on a production chat trace, ± 0.007, where 0.5 is guessing and the goal is 0.52: 0.510 for one volunteer, and 0.540 for the whole first stage together. [Other traffic](../crates/dispatch/docs/canaries.md) is worse. | `hearthmesh-lab red-team scenarios/canaries/trace.toml` |
| **Neighbours who split a push between them are caught.** | All of 3,120 simulated pairs within 2,000 requests. One that behaves while its case is open is **not flagged**, but users get about 2% of what it pushes. | `campaign colluders`, `campaign wary` |

| cost | seen | command |
| --- | --- | --- |
| trusted CPU, with 4,000 volunteer processes and 1,200 requests a second | **0.67 ms for each audited request, or 0.80 cores** ([more](full-scale.md)) | `hearthmesh-lab drill scenarios/full-scale.toml` |
| against the first version | 0.47 to 0.48 of its trusted CPU ([more](trusted-cpu.md)) | `scripts/compare scenarios/benchmark.toml OLD_BINARY same` |
| p99, against an unverified pool's | 1.00 times over home links. With no link delay 1.01 to 1.18; two of five pairs **miss** the goal of 1.10 ([more](latency.md)) | `scripts/compare scenarios/benchmark.toml 'verification = false' same` |
| 1, 2, 4 and 8 gateways on separate machines | 4,000, 8,000, 16,000 and 12,000 requests a second with no slow second ([more](growth.md)) | `scripts/growth` |
