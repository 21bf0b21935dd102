# Pools that serve in integers

## The problem

The integer arithmetic had a definition, a converter and kernels, and no pool that used them. `exact` meant the `f32` reference, which every role
called in its own way: a volunteer in batches, an auditor one session to a thread, a gateway in a few threads of its own. Each session booked 2,048 rows
of cache whatever its length, and 12 of 30 users of SmolLM2 1.7B got a 503.

The aim was one whole slice that changes no existing pool, in a shape that can become the default.

## Decisions

**The model says what `exact` is.** A manifest has an optional `weights`. With it, `Model::exact` gives a stage in integers, and without it the `f32`
reference. Audits, full checks, comparisons, known answers, displaced answers, the confirmation of hits and `evidence check` all get their bits there, so
none of them has a second version. The field is left out when it is empty, so older manifests keep their hashes. The files keep their names, so
downloads and evidence needed no change. `Model::layers` still gives `f32` layers, made from the converted weights when somebody asks. Today only the lab's cheaters do;
coarse classes will, and `init` already calibrates them.

Rejected: a new class beside `exact` (every rule that names `exact` would name two), and keeping the source's files beside the converted ones
(twice the disk, and coarse hops would be judged against other weights than the pool serves).

**One engine, below the model.** `crates/batching` has a scheduler with no I/O and a shell with no thread: the caller who finds the kernel idle runs
everybody's next batch. It is not in `crates/engine`, because that crate depends on `audit`, which has to reach it. Two ways of holding pages cover all
roles. A volunteer's sessions are *firm*: a step that finds no pages is refused, and the gateway goes elsewhere. A trusted node's are *spare*: they wait for
pages, may lose them between steps, and then send their rows again. The first sketch had them wait while keeping their pages. Two displaced answers could then
each hold one stage's pages and wait for the other's.

**Rows travel as the floats that they stand for.** That left hashes, row proofs and volunteers' stores as they were. The obvious reader, `Rows::encode`, is
wrong: a block whose largest byte is 126 gets a new scale, and is rounded a second time at every stage. `to_rows` first looks for the scale that gives
exactly these floats, and rounds only a block that no stage could have made, with NaN as 0. So any bytes have one meaning, and putting `Rows` on the wire later
changes no honest answer.

**Booking.** A converted pool counts in pages of 64 rows, and 256 at least. That alone does not help a client that names no `max_tokens`, which books the whole
context. So a user's only session books its prompt and at most 1,024 rows more, and further ones book in full. This overbooks if many users' answers run
long together; the quarter of the caches that is kept for retries is the slack.

**The guard loaded everything twice,** until it [kept one copy](one-copy-of-the-weights.md). Running one kernel twice would miss a flip in its weights or cache, and checksums would have to be written for each GPU.
Two copies catch all three, for twice the memory. A mismatch is tried again, up to four passes in all. One that lasts fails the batch, and if the batch read no cache it ends the process.
It is on for a volunteer's or a gateway's GPU. An auditor goes without, since its hits are computed again. The processor has checksums of its own.

**Threads under `taskset`.** The default subtracted the whole host's running threads from the few processors that the process may use, and so gave 1. A pinned process
now reads the idle time of its own processors. The parser has a test; the gain was not timed. A converted model simply takes all allowed processors, up to 16.

## Figures

`tests/manual/pool_speed.py`: eight stages, one pipeline, one gateway, auditor and verifier, and the client, all on the same four cores (AVX-512 VNNI) of a 32-core machine
whose load was 30 to 75 from other work. Old is ca79087a in its default class, `exact`. It had the 135M in `bf16` and the 1.7B in `Q8_0`, each with
`tokenizer.ggml.clean_spaces` renamed, since it refuses that key. New is W8, from `bf16`. Streams have prompts of 16 tokens, and answers of 32 (135M) or 16 (1.7B);
the rate of 32 streams includes their prompts. Old and new alternated, and every run is shown.

| model | canaries | | one stream, tokens/s | 32 streams, tokens/s | first token after 2,000, s |
| --- | --- | --- | --- | --- | --- |
| 135M | default | old | 12.8, 8.9, 11.4 | 101, 108, 105 | 19.5, 19.4, 21.0 |
| 135M | default | new | 64, 67, 38 | 324, 290, 301 | 4.7, 6.5, 8.1 |
| 135M | `--canary-share 0` | old | 13.4, 13.4, 14.6 | 103, 142, 135 | 2.3, 2.0, 1.9 |
| 135M | `--canary-share 0` | new | 109, 77, 43 | 362, 387, 344 | 0.8, 0.8, 0.8 |
| 1.7B | default | old | 1.7 | 7.2 | 98 |
| 1.7B | default | new | 18.1 | 60 | 31 |
| 1.7B | `--canary-share 0` | old | 2.6 | 10.0 | 17.0 |
| 1.7B | `--canary-share 0` | new | 22.1 | 79 | 3.9 |

The 1.7B had one such pair of runs for each setting, and not three. Two earlier runs of the new program alone gave 21, 51 and 24 by default, and 28, 71 and 4.3 without canaries;
for the 135M they gave 88, 335 and 3.8, and 126, 388 and 0.7.

In every run all 32 users were answered, the three full checks ended `checked`, and nobody was flagged. So these short streams do not show the 503s; booking has a unit test only.
With canaries on, the long prompt's first token is mostly the pace's wait and not arithmetic. These runs have the pace that ca79087a has.

`init` measured a KL divergence of 0.0046 for the 135M and 0.0053 for the 1.7B in W8, and 0.076 for the 135M in W4. The 1.7B took 206 s of processor time and 7.2 GiB.

One drill of the tiny model in W8 had four stages, two cheaters, later turns, `flip_rate` 0.01 behind the guard, and two volunteers and an auditor killed. All 304
requests were answered, none wrongly, the cheaters were flagged after 12 and 24 requests, and nobody honest was.

## Left, to make it the default

This is the list as it stood then. [integers-by-default.md](integers-by-default.md) has items 3 and 11, and the million hops.

1. **Run what has not run on a converted pool:** the fault tests under load, the independent check of the promises, the canary classifier, and a million hops at a `flip_rate` of 1e-3. The
   pace's costs are now timed by the wall clock, on a device that the head shares, and that has not been tested for secrecy.
2. **A pool on a real GPU.** Auditors and gateways ask for eight of the longest sessions in each stage, and a GPU takes that memory at once.
3. **Coarse classes.** `Model::classes` is empty for a converted model. To fill it: make a whole route `exact` if one hop is, give `Converted` the seeded shadows
   of `Transformer`, have `Checked` hold a backend against the `f32` layers and not against `exact`, and compare a coarse answer with the `f32` run in `Expected`.
4. **`Rows` on the wire and in stores,** for about a quarter of the bytes: a new `Element`, and `Tensor::round` in the places that hash a reference.
5. **`change-model`,** for pools of format 1. Their evidence needs the old manifest kept beside the new. `evidence check` takes only the pool's folder, not the source file.
6. **`init` holds all converted files in memory,** and one stage in `f32`. A 70B needs each written as it is made.
7. **Booking by use.** Gateways still book an estimate, and route by counts of sessions. Volunteers could report their free pages.
8. **The embedding has no checksum** in a converted pool, and the guard does not cover it.
9. **Two schedulers still stand in front of the engine.** A volunteer's worker hands it tokens and chunks in turn, and not together. A gateway limits its displaced answers to a few
   threads, and so to a few rows a batch.
10. **The sampler** is still the `f32` one, on the processor.
11. Then flip the default in `init` and in scenarios, and keep a switch for pools that are not converted.

## Figures of conversion and kernels

As of 0fd538d5.

**What conversion loses,** as the KL divergence from `f32`, in 8 stages, on 4,080 positions that calibration never saw. W4's constants were chosen on that text. [The method](converting-models.md).

| SmolLM2 | W8 | llama.cpp's `Q8_0` | W4 | `Q4_K_M` with an importance matrix |
| --- | --- | --- | --- | --- |
| 135M | 0.0029 | 0.0013 | 0.039 | 0.034 |
| 1.7B | 0.0043 | 0.0013 | 0.082 | 0.078 |

`init` measures 0.0015 for SmolLM3-3B in W8 and 4 stages, and 0.0038 for Granite 3.3 2B.

**A stage,** for prompts and for 32 streams, does 3.9 to 7.5 times llama.cpp's rows a second with VNNI, and 1.7 to 2.5 times with AVX2. Those are medians of three alternating rounds of `scripts/compare-with-llama-cpp`,
for the 1.7B's shape, on four cores of a very busy Zen 5, which probably slows llama.cpp more. [Every figure](exact-on-processors.md#against-llamacpp).

**On an H200,** ten layers of a 70B with random weights take so many ms, in one round of `scripts/check-gpu --devices cuda`. The rival is cuBLAS with torch's attention.

| | W8 | W4 | bf16 |
| --- | --- | --- | --- |
| a prompt of 2,048 rows | 42.8 | 45.9 | 59.6 |
| a token of one stream | 2.87 | 2.07 | 4.87 |
| a token each of 16 streams | 3.17 | 2.43 | 5.12 |

Those times are without the guard against flipped bits, which a card has by default. It checks the weights by checksums, and computes every row twice in one pass. That should add little to a stream's step, and double a long prompt's time.
**The guard and its checksums have run only under emulation.**

**In a pool of mixed classes,** none of 4,030 honest answers of the tiny model failed a full check (`tests/manual/mixed_checks.py`).
**Behind the guard,** with a bit flipped in one pass of 1,000, a million hops put nobody honest in quarantine, and a cheater among them was flagged (`scenarios/language/flips.toml`).
