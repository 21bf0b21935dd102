# The goals of version 2, and what was measured

Misses are bold. Most figures are single runs on shared machines, and each entry has the method. Nothing ran on a real GPU or a real home line.

| issue | goal | measured | entry |
| --- | --- | --- | --- |
| 46 | one hash from all kernels | held, with Vulkan on lavapipe, and NEON and CUDA emulated | [defining-exact-in-integers](defining-exact-in-integers.md) |
| | KL no worse than `Q8_0`'s 0.0013 and `Q4_K_M`'s 0.078 | **0.0043; 0.082 ± 0.004.** Gemma 3: 0.0061 against 0.0030, and 0.050 | [converting-models](converting-models.md) |
| | a stage's prompts and 32 streams at 2 times llama.cpp with VNNI, and 1.2 with AVX2 | 3.9 to 8.4; 1.4 to 2.5 | [exact-on-processors](exact-on-processors.md) |
| | one stream at 80% of the roofline | 88% in W8, **73%** in W4, by a yardstick that is kind under load | the same |
| | under 1 in 1,000 mixed answers fails a check | 0 of 4,030 | [integers-by-default](integers-by-default.md) |
| | a million guarded hops flag only the cheater | held | the same |
| | bits, a pool and speed on a GPU | **never run** | [exact-on-cuda](exact-on-cuda.md) |
| 47 | AUC at most 0.52 | 0.500 to 0.512; **0.527** for volunteers on an auditor's cores. A lone session's lower floor is barely tested | [two-faint-leaks](two-faint-leaks.md) |
| | canaries slow users by 5% at most | **first tokens 38% at p50 and 148% at p99,** in the best of three pairs, with an earlier floor | [auditors-compute-displaced-answers](auditors-compute-displaced-answers.md) |
| | one stream at twice RPC, and half of llama-server | VNNI: 2.4 and **1.1;** 0.53 and 0.56. AVX2: 3.5 and **1.6; 0.39 and 0.495** | [rivals](../docs/rivals.md) |
| | 32 streams at twice llama-server | VNNI: **1.89** and 2.0. AVX2: **1.3 to 1.4** | the same |
| | first tokens within 1.5 times for a turn, and 1 after 2,000 | VNNI: 0.50 to 0.86. AVX2: 1.4 for the 135M's turn, otherwise **2.1 to 2.2** | the same |
| 48 | 99% keep their gaps on time | 99.0 to 99.8% on eight idle cores, and **a third or less** on busy ones; `on_time_share` 0.61 to 0.65 | [late-gaps](late-gaps.md) |
| | first token within 1.5 times idle, and that within 1.2 times the links | about 1.4, in one run; **1.21** | the same |
| | 9,216 bytes a row | 9,182 to 9,213 | the same |
| | trusted cost 0.3, and 0.45 with turns | **0.36,** and 0.299 with an earlier build; 0.38, but **0.48** calculated for a steady pool. With drafts 0.69 | [audits-from-tokens](audits-from-tokens.md) |
| | `prose` at twice RPC | 3.5 with drafts; 2.06 without, and **1.95** in earlier runs | [old-against-new](old-against-new.md) |
| | half of prompt tokens reused at 12 gateways | 61% | [moving-turns](moving-turns.md) |
| | promises 1, 2 and 5 with all of it on | held; 5 in separate drills of drafts and of prefixes, with volunteers on a core of their own, and wrong drafts only in overload | [attacks-on-version-2](attacks-on-version-2.md), [two-faint-leaks](two-faint-leaks.md) |
| 49 | one gateway at 30,000 tokens a second, and eight at 6.4 times | **22,800; 6.1,** or 5.3 by streams that ended, with an earlier build | [the-whole-load](the-whole-load.md) |
| | 1,200 requests and 240,000 tokens a second | 1,200, of which **1.3% failed; 171,000.** An earlier build on quieter machines: **225,000** | the same |
| | 300 real-sized requests a second | **4.0% unanswered, and promise 4 broken for 1%** | the same |
| | cheaters flagged, and nobody else | 20 of 20, and nobody else | the same |
| | losing a fifth: 0.1% fail, 1% unverified, pauses of 5 s | **16%, 13%, 30 s,** with a kinder balancer. The earlier build: **5.1%, 5.5%, 30 s.** One cell: **0.37%,** 0.43%, **20 s** | the same |
| | pauses at a 70B's width within 1.5 times the roofline | 1.40, 1.46 and **1.53,** at a lowered load | [mass-failure](mass-failure.md) |
| | 40,000 simulated at 1.2 times the cost | about 1.06, calculated without Raft; **dispatchers 1.6, roster traffic 7.9** | [mending-pipelines](mending-pipelines.md) |
| | 30 days with no false blame | none, at only 12 requests a second | [cells](cells.md) |
