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
