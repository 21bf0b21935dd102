# Convoys: a batch that stays a batch

The goal was half of f0800d93's processor time for a token, at a gateway and at a volunteer, and half of a stream's memory.
**A gateway now takes 0.68 of the time and 0.60 of the memory, and a volunteer 0.72 of the time and the same memory. So the goal is missed.**

    cd tests && python -m manual.gateway_load DIR --cores 8 --streams 3520 --pipelines 16 --users 1000 --seconds 20

That is the whole load's 220 streams on each pipeline, with the tiny model, canaries and paced home lines. Old and new ran in turn on 32 quiet cores of an AMD EPYC, three times.
Every answer was whole and `audited`, and none was refused. The gateway used under two of its eight cores, so this is not its full load.

| | f0800d93 | e43345ea | ratio of medians |
| --- | --- | --- | --- |
| gateway, µs for a token | 204; 205; 214 | 139; 136; 140 | 0.68 |
| volunteer, µs for a token | 93.5; 92.8; 98.1 | 68.0; 67.0; 67.6 | 0.72 |
| gateway, KiB for a stream | 186; 187; 186 | 111; 111; 111 | 0.60 |
| volunteer, KiB for a stream | 62; 63; 63 | 63; 63; 63 | 1.00 |
| tokens a second | 7,614; 7,646; 7,619 | 7,961; 7,939; 7,918 | 1.04 |
| median gap, ms | 454; 453; 454 | 435; 439; 438 | 0.96 |
| longest gap, ms | 537; 538; 542 | 623; 602; 613 | **1.14** |

## Earlier, with batches of 64 and no scheduler

    cd tests && python -m manual.gateway_load DIR --cores 2 --streams 660 --pipelines 3 --users 200 --seconds 60

Old and new ran side by side on the same four cores of a very busy machine, three times.
Every answer was whole and `audited`.

| | f0800d93 | then | ratio |
| --- | --- | --- | --- |
| gateway, µs for a token | 203; 190; 204 | 150; 141; 153 | 0.74 |
| volunteer, µs for a token | 112; 94; 101 | 72; 61; 62 | 0.63 |
| gateway, KiB for a stream, with what ended answers leave | 237; 243; 241 | 124; 127; 125 | 0.52 |
| volunteer, KiB for a stream | 87; 88; 88 | 84; 88; 87 | 0.98 |
| median gap, ms | 570; 548; 545 | 604; 557; 569 | **1.04** |
| 27 streams on each pipeline, once: gateway; volunteer; gap | 268; 149; 457 | 179; 83; 469 | 0.67; 0.56; 1.03 |
| one stream with no delay, tokens a second, twice | 157; 263 | 165; 273 | |

At 1,200 tokens a second, some 20 µs of either gateway's figure is what it does when idle.

## Where the time went

In `perf`, the old gateway spent 23% on signatures, 19% on users' connections, 12% on links, 7% on picking and 4% under the core's lock. A volunteer spent 16% on the model, 13% on signatures, and 22% in the kernel.
Batches had about 11 tokens [calculated], in two trees, and each token was a frame of its own. The first stage held every batch for 5% of a trip, on every trip.

## What was built

1. **One frame and one signature.** Trees have up to 64 hops. A path of six would take 305 bytes a hop on every later uplink, so a frame gives each hop as what differs from its neighbour: 115 bytes, where trees of eight took 210.
   A hop is still evidence by itself, and is stored as before. Wide rows travel at most 16 KiB to a frame, since the next stage can begin on none before it has the whole.
2. **Waiting once.** Tokens that leave together come back together. The first stage knows when the batch behind will come, since it knows when that left, and waits only if that is soon.
   A stream saves up 5% of its time for this, to a quarter of a trip. Batches had 40 to 50 tokens. The old wait and its threshold of 60 sessions are gone.
   Waiting a fixed time cannot do this: two small batches that both wait never meet.
3. **Less hashing.** A gateway looks at MACs only when a signature fails, since they only say who spoilt it. A route is hashed once for an attempt, and a node of a tree once for a convoy.
4. **Tokens in place of rows.** A stream kept three lists with a tensor for each token, 70 KiB in all. Inputs are now ids, which are embedded again for a replay or an audit, and outputs are joined. At any width that drops the input's half of an answer's rows.
5. **A quick head runs once for a convoy.** Its kernel is behind one mutex, which every token took. A token no longer polls for audits, and a chunk's envelope is written once.

| each beside the one before, in shorter runs, once | gateway, µs | volunteer, µs | gateway, KiB |
| --- | --- | --- | --- |
| 1, 2 and most of 3, from f0800d93 | 219 to 155 | 87 to 51 | 199 to 196 |
| 4 and 5, with batches cut to 48 | 155 to 147 | 51 to 58 | 196 to 118 |
| nodes hashed once, and batches of 64 again | 168 to 170 | 80 to 76 | 114 to 112 |

So nearly all of the time came from the batches, and the last step's gain at the gateway is within the noise. The parts of a row were not measured apart.

## What failed, and wrong guesses

- **Other allocators.** `malloc` and `free` have an eighth of the profile. With mimalloc preloaded the gateway took 163 µs against 162, and with jemalloc 155, both with more memory. I guess that the cache misses only move to whoever uses the block.
- **The first load scattered its streams.** It opened 500 a second, so uplinks were busy and many streams left their pipelines. A batch then had four to eight routes, and the gain was a fifth. A convoy is only as good as the router.
- **Large convoys cost time.** A step with its ticket and hops has some 800 bytes, and each stage sends all of a convoy before the next begins. I calculate 1.4 ms of a trip for each step, which is the 4% above.
- **They use up the scheduler's margin,** which came after the runs above. Under this load a trip takes 1.11 to 1.17 times the unloaded one, and the window allows 1.18. So it grew by only ten sessions a second, and 1,475 requests were refused before all 660 streams ran, at 151 and 58 µs.
  Beside another pool on the same cores it gave 554 tokens a second, where f0800d93 gave 1,315. That is one run each.
  So batches are now cut to 32. In one run, on a quieter machine, nothing was refused, the gap was 465 ms for 494, and a token took 154 and 66 µs. All tables but the first are of batches up to 64.
- **The runtime's budget.** A strand's sessions shared the budget of one task. With 64 turns, whichever session spent the last of it would be put off, and a canary spends more. Found by reading, after the runs above; a test now holds the order.
  Before that fix, `canaries/crowd.toml` gave an AUC of 0.504 (0.496 to 0.511). Its classifier sees times, and has no clue of its own for a place in a frame.

## Not done

- **Shards that own their sessions.** A token still takes the core's lock twice, for 4% of its time. Strands and corks stay, since they are what keeps a convoy together at the gateway.
- **Why full gateways stopped at three quarters of their cores** is still not known. The candidates seen here are the head's mutex, the core's lock, and glibc's arenas, whose waits took 3% on two threads.
- **The rest is flat.** One write to the user takes an eighth, and waking threads a tenth. Most of the remainder looks like cache misses, since a stream lies cold in two tasks for half a second. To reach 50 µs, a convoy's sessions would have to lie in arrays.
- **Link-time optimisation** was not tried, since every test's program would pay for it.
- **The stand-in** has one step for a request, and forms no convoys. At 150 requests a second on 192 volunteers a request cost trusted nodes 4.6 ms: gateways 2.2, five verifiers 1.9 and auditors 0.6.
  A quarter of the verifiers' time was commits to disk. A gateway's had no peak above the signatures' 11%. 2084381 was not timed beside it.
