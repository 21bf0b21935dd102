# Goals and results since f0800d93

Each figure is from the entry beside it, which has its method and its commit. None was measured again after the scheduler's and the floor's latest changes, unless it says so.

| what | goal | f0800d93 | now | met | entry |
| --- | --- | --- | --- | --- | --- |
| whole load: useful tokens a second | 240,000 | 100,000 | 191,000 | no | [where-the-time-goes](where-the-time-goes.md) |
| whole load: failed; `unverified` | 0.1%; 1% | 49%; 0.3% | 16.5%; 25% | no, and the second is worse | the same |
| whole load: failed in the minute after a region's loss | 0.1% | not counted | 42% | no | the same |
| the load of chats | 300 a second | | not run | | |
| overload of processors: median gap over the idle one | 1.25 | 2.76 | 1.27 to 1.32 on quiet cores; since then 1.43 on busy ones | no | [one-scheduler](one-scheduler.md) |
| what one greedy user costs others, in the model | 0.1% | not measured | 20 to 30% | no | the same |
| what canaries cost on home lines: tokens; first token | 2%; 5% | not measured alike | 9%; 6%, with the latest changes | no | [one-floor](one-floor.md) |
| telling canaries apart: squeezed auditor; flooding user | chance, 0.5 | not measured alike | 0.507; 0.516 | yes; undecided | the same |
| median gap with five regions | 250 ms | | 252 to 271 ms | no | [regions](regions.md) |
| a token's cost at a gateway; at a volunteer; a stream's memory at a gateway | 0.5 each | 1 | 0.68; 0.72; 0.60 | no | [convoys](convoys.md) |
| agents: prompt tokens reused; first token over the lines' | 95%; 1.5 | | 93.7%; 1.74 | no | [the-pools-prefix](the-pools-prefix.md) |
| one stream at a 70B's width: tokens a second | 10, and twice f0800d93 | 2.7 to 3.1 | 6.1 to 7.2 | only twice | [fewer-lines](fewer-lines.md) |
| its first token | 2.5 s | 12.5 to 15.9 s | 6.4 to 7.2 s | no | the same |
| the trusted nodes' share of the work | 0.3 to 0.45 | | not measured | | |
| schemas on the 1.7B: right; silently wrong, of 60 | 42; 2 | 46; 5 | 43; 2, on an early build | then | [schemas-and-values](schemas-and-values.md) |
| schemas on the 360M | 28; 4 | 35; 6 | 28; 3 | yes | the same |
| schedules of the simulation of labels | 100,000 | | 1,800 | no | |
| a pool of a 70B's width answers 8,000 tokens | `checked` | cannot be founded | not run | | [founding](founding.md) |
| SmolLM3-3B in W8: KL divergence | 0.01 | not served | 0.0015 | yes | [integer-pools](integer-pools.md) |

**Never run on real hardware:** anything on a graphics card, the kernels for NEON, a real 70B, and real home lines.
Qwen 3.5, Gemma 4, Phi, GLM and FP8 have run only with random weights.
