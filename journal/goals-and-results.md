# Goals and results since f0800d93

Each figure is from the entry beside it, which has its method and its commit. Most are of one run. A figure with † is from before the last changes to the scheduler and the floor.

| what | goal | f0800d93 | now | met | entry |
| --- | --- | --- | --- | --- | --- |
| **Labels and lost data** | | | | | |
| schedules of the simulation that hold | 100,000 | | 100,000 | yes | [the-last-check-of-labels](the-last-check-of-labels.md) |
| cases of `every-attack` that pass | 24 | not run | 23 on `tiny`; 8 of the 9 run on the 135M | no | the same |
| swapped commands that Codex ran under `check` | none | some | 0 of 2 | yes | the same |
| **Schemas** | | | | | |
| on the 1.7B: right; silently wrong, of 60 | 42; 2 | 46; 5 | 44; 2 | yes | [schemas-and-values](schemas-and-values.md) |
| on the 360M | 28; 4 | 35; 6 | 28; 3 | yes | the same |
| nested ones that are right, of 12: 360M; 1.7B | | 8; 8 | 3; 7 | worse | the same |
| the SDKs' loops on the demo's model | run | run | only with `coerce` | no | the same |
| **A full pool** | | | | | |
| overload of processors: median gap over the idle one | 1.25 | 2.76 | 1.27 to 1.32† on quiet cores; 1.43 on busy ones | no | [one-scheduler](one-scheduler.md) |
| overloads of caches; of uplinks | all limits | | all; all but a gap of 1.28 at five times | yes; no | the same |
| overload of auditors: work done, of the best | 90% | | 79% | no | the same |
| refused at 80% of capacity, with uplinks or caches as the limit | 0.1% | | none | yes | the same |
| what one greedy user costs others: at all gateways; at one, in the model | 0.1% | not measured | none; up to 34% | yes; no | the same |
| what canaries cost on home lines: tokens; first token | 2%; 5% | not measured alike | 9%; 6% | no | [one-floor](one-floor.md) |
| telling canaries apart: squeezed auditor; flooding user | promise 5 | not measured alike | 0.507†; 0.509 | yes | the same, and [promises-with-one-stream](promises-with-one-stream.md) |
| **The whole load** | | | | | |
| useful tokens a second | 240,000 | 100,000 | 222,000 | no | [where-the-time-goes](where-the-time-goes.md) |
| requests with no answer; with those that a gateway refused | 0.1% | 49% | 2.3%; 6.3% | no | the same |
| `unverified` | 1% | 0.3% | 0.28% | yes | the same |
| a region's loss: others' streams that moved; 99% of pauses | 25%; 5 s | nearly all; 30 s | 10%; 13.8 s | yes; no | the same |
| one cell through a region's loss: no answer; 99% of pauses | 0.1%; 5 s | | none; 2.1 s | yes | the same |
| one cell through the loss of a random fifth: no answer | 0.1% | 3 to 33%, in other pools | 31% | no | the same |
| chats: requests a second; refused at least once | 300; 0.1% | | 240; 51% | no | the same |
| median gap with five regions | 250 ms | | 248 ms; 252 to 271† | once | the same, and [regions](regions.md) |
| agents: prompt tokens reused; first token over the lines' | 95%; 1.5 | | 94.5%; 1.49 | no; yes | the same |
| a token's cost at a gateway; at a volunteer; a stream's memory at a gateway | 0.5 each | 1 | 0.68; 0.72; 0.60† | no | [convoys](convoys.md) |
| **One stream** at a 70B's width | | | | | |
| tokens a second | 10, and twice f0800d93 | 2.7 to 3.1 | 7.2 to 7.4 | only twice | [fewer-lines](fewer-lines.md) |
| its first token | 2.5 s | 12.5 to 15.9 s | 6.7 to 7.4 s | no | the same |
| the trusted nodes' share of the work, scaled: 1 turn; 2.5; 10 | 0.3; 0.45 | 0.34 to 0.67 | 0.37; 0.455; 0.74 | no | [audits-from-tokens](audits-from-tokens.md) |
| the auditors' share with drafts; what the guard adds to a trip on a card | 0.45; 10% | | not measured | | |
| telling canaries apart with drafts: on cores shared with the auditor; apart | promise 5 | | 0.553; 0.505 | no; yes | [promises-with-one-stream](promises-with-one-stream.md) |
| **Founding** | | | | | |
| a pool of a 70B's width, with 6 layers, answers 8,000 tokens | `checked` | cannot be founded | `checked`, in 244 s | yes | [founding](founding.md) |
| memory asked of a volunteer, over its peak | 1.5 | | 1.01 | yes | the same |
| `change-model` stops answers, with 32 slow lines: stages of 12 MB; of 0.9 GB | 30 s | | 9 to 10 s; 31 s | yes; no | [handing-out-stages](handing-out-stages.md) |
| commands to set up on one host | 8 | 23 | 7 | yes | [founding](founding.md) |
| **Clients** | | | | | |
| Codex and LiteLLM through a cheater: answered; altered, of 200 each | 198; 0 | | 200; 0 | yes | [checked-by-name](checked-by-name.md) |
| late canaries beside a flood of private answers; without one | the same | | 1.6%; 0.5% | no | [private-answers](private-answers.md) |
| **Models** | | | | | |
| SmolLM3-3B in W8: KL divergence | 0.01 | not served | 0.0015 | yes | [integer-pools](integer-pools.md) |

**Never run on real hardware:** the cards' present guard and its checksums, any card but [an H200](exact-on-cuda.md#the-first-real-card), the kernels for NEON, a real 70B, and real home lines.
Qwen 3.5, Gemma 4, Phi, GLM and FP8 have run only with random weights. The comparison with llama-server was not repeated.
