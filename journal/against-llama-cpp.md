# Against llama.cpp

**The problem.** On 8 cores and SmolLM2, a pool gave 69 tokens a second to one session and 329 to 32. The goals were 2 and 6 times what llama.cpp
gives over 8 RPC servers. The second is met and the first is not; a pool in `q8` gave 67 against 42, and 470 against 68. [Pools in integers came later](one-engine.md).

## What the profile showed

- **With 32 sessions, about half of the cores were idle.** The head waits for company, so all sessions left it together, and each stage took them as one batch.
  Now a batch has at most a stage's share of the open sessions (`059fc03`).
- **`q8` took three times as long as `exact` for a prompt.** SmolLM2's weights are `Q4_1`, for which ggml has only a kernel of one row by one row.
- **A lone row waits for memory.** A third of its hop is reading 8 MB of weights. The rest is flat: building the graph, wake-ups, attention, and about 3% for signatures.

## The kernel

One stage on one thread, as the least of 40 tries (`--example speed`). The pool's figures are single runs on a busy machine, so only the CPU time says much.

| | a prompt of 128 rows, ms | a step of 1 | of 32 | volunteers' CPU for a token, 32 sessions, ms |
| --- | --- | --- | --- | --- |
| ggml's own | 68 | 0.59 | 23 | 12.9 |
| ggml's interleaved `Q4_0`, plus a product for the offsets (`5aa1535`) | 42 | 0.58 | 15 | 8.9 |
| **ours, with eight rows of weights side by side** (`c0f60f1`) | 25 | 0.56 | 10 | 6.9 |

So we do write one kernel, against what [engine.md](engine.md) set out to do. ggml still rounds its other side, so the audit's twins stand for it unchanged.
It helps only `Q4_1` on x86, and those weights are now a private copy and not a shared mapping. It served `Q4_0` too at first, but there it would have put a
block's sum into 16 bits, which ggml does not, and which can overflow.

## Threads for a lone session: a wrong guess

Seven stages idle while one works, so we kept ggml's threads asleep between steps and gave a lone row four (`5f30006`). One run on a busy machine said 98
tokens a second against 84. On a quiet one, three runs in turn gave **16.4, 13.9 and 15.2 against 59, 79 and 67**, and it was taken back. We think that the woken threads land on
one core and spin there, but did not confirm it. A small stage's lone row now has one thread.

Huge pages for volunteers gave nothing that stood out of the noise. Not tried: keeping a graph from one step to the next, which is about a tenth of a hop.

## Measuring fairly

- llama.cpp is built for the very processor, and our ggml for AVX2. Its RPC servers have one thread each: two gave 37 tokens a second against 54, and four did not finish.
- "10 ms each way on every link" has two readings. If each *machine* has such a line, two stages are 20 ms apart, and a chain crosses as much delay as llama.cpp's
  star. The earlier 4.9 against 4.1 matches that, so it is the one that we hold the goal to. With any two machines 10 ms apart a chain gains 1.8 times for nothing.
- On the quiet machine our time ran out during the checks of the answers, after the first 71 of llama.cpp's. The same rows were run again elsewhere, and none of 142 answers of the pools differed.
- A first set of the prose row is left out, since its check failed with a 503; the script did not yet wait for the auditor. On a busier machine its medians were 4.4 for llama.cpp, 4.8 for `q8`, and 5.6 with guesses.

## Every run with one engine

As of 0fd538d5.

`scripts/against-llama-cpp` serves SmolLM2 from a pool in W8 and from llama.cpp in `Q8_0`, through the same calls. Each side has four cores. A pool's eight volunteers, gateway, auditor and verifier share them, and its audits are in its time.
llama.cpp's kernels are compiled for the very processor. "No canaries" is `--canary-share 0`, which gives up promise 5.

**With AVX-512 VNNI, on a very busy machine.** The pool and one llama-server took turns, and a pool was left idle for 20 s after its start. Each of their runs is shown. They are too few to settle a goal that is close.

| | pool | no canaries | one llama-server | 8 RPC servers | goal, and the ratio of medians |
| --- | --- | --- | --- | --- | --- |
| 135M, one stream, tokens/s | 64, 88, 95 | 87, 108 | 144, 175, 166 | 37, 42, 37 | half of one server: 0.53; twice RPC: 2.4 |
| 32 users, tokens/s | 489, 637, 609 | 665, 645 | 298, 405, 323 | 96 | twice one server: **1.89** |
| a later turn's first token, s | 0.14, 0.10, 0.09 | 0.06, 0.09 | 0.12, 0.12, 0.10 | 0.13 | at most 1.5 times: 0.86 |
| the first token after 2,000, s | 3.2, 2.3, 2.1 | 0.60, 0.64 | 2.8, 2.7, 2.5 | 3.8 | at most the same: 0.84 |
| 1.7B, one stream | 13 | 23 | 23 | 12 | 0.56; **1.1** |
| 32 users | 118 | 138 | 59 | | 2.0 |
| a later turn | 0.54 | 0.18 | 0.86 | | 0.63 |
| after 2,000 | 13.6 | 3.5 | 27 | | 0.50 |

Bold ratios miss their goals. A first token's floor is now 15 ms higher than in these runs. All 228 answers of the 135M's pool were the reference's; the 1.7B's were not checked.
"No canaries" and RPC were timed apart from the rest, RPC of the 135M at its best number of threads. In a quieter hour its one stream gave 45, and one llama-server 174, 381, 0.07 and 2.1, and for the 1.7B 33, 66, 0.66 and 18.
Against those the pool would also miss twice RPC and the long prompt on the 135M, and both rates on the 1.7B.

**With AVX2 alone, every goal that was timed is missed.** The floor was higher in these runs than it is now. These are medians and ranges of three runs, on a machine that ran only six such sides at once. One stream and the later turn have each rival's best of several settings.

| | pool | no canaries | one llama-server | 8 RPC servers |
| --- | --- | --- | --- | --- |
| 135M, one stream | 50 (44–54) | 78 (73–83) | 142 (130–144) | 27 (24–28) |
| 32 users | 286 (228–316) | 344 (301–347) | 251 (201–260) | |
| a later turn | 0.55 (0.35–0.77) | 0.12 (0.11–0.12) | 0.13 (0.12–0.23) | 0.43 (0.40–0.44) |
| after 2,000 | 14 (14–24) | 2.4 (2.3–2.5) | 4.2 (4.2–5.4) | |
| 1.7B, one stream | 5.3 (5.2–5.3) | 12.7 (12.3–13.4) | 16.3 (14.9–16.6) | 9.5 (9.1–9.8) |

In two of those runs the 135M's answers were checked, and all 144 of the pool's were the reference's. Most of the gap is the floor that hides canaries. [The profile, and what each change gained](one-engine.md).
