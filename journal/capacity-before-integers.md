# Capacity before integers

This was the page on capacity while `exact` meant `f32`, and audits fetched tensors. It still describes pools that are not converted. [The present figures](../docs/capacity.md).

How many trusted machines does a large model need? **At the cooperative's target, more than would serve it with no volunteers at all:** about 110, of which 45 have 8 GPUs each, against 9 to 23 such machines.
The first half of this page is measured, on processors only. The second is arithmetic, and its speeds for GPUs are assumed.

## Measured

These figures are older than the [fixes](what-the-fixes-cost.md), which made audits, coarse volunteers and the head dearer.
The models have the shape of a 70B Llama: width 8,192, in 8 stages. One has 8 layers (7B), and one all 80 (39 GB). Their weights are random, in `Q4_K`, and they have 49,152 tokens.
All ran on one busy machine with 32 cores of Zen 5, mostly once; two more runs of the 7B, at a load of 50 to 110, took up to 4 times as long, and twice the processor time.
Each time is in seconds by the clock, and in brackets of processor time.

### A whole pool

Each volunteer has 4 threads, and each of two auditors has 8 and half of the stages. An answer has 8 tokens.

| | 7B | 70B |
| --- | --- | --- |
| `init` | 25 (116) | 231 (1,176) |
| joining in `q8`: the download over loopback, and the self-test | 11 (48) | 82 (403) |
| first token after 252, in `q8` | 7.4 | 77 |
| first token after 4,000 | 43 | not tried |
| each later token, in `q8` and in `exact` | 0.4, 0.5 | 1.5, 4.5 |
| a whole audit of 260 tokens, in `q8` | 13 (72) | 128 (754) |
| the same in `exact` | 5.6 (36) | of 32 tokens: 7.7 (46) |
| a whole audit of 4,008 tokens, in `q8` | 214 (1,218) | not tried |
| flagging a volunteer that skips its stage, if its answers are checked | 22, and 5 answers | 177, and 5 answers |

In another pool of the 7B, a volunteer forgot old rows. Its answer to 4,000 tokens was tainted, and four short ones later it was flagged.

| most memory, in GiB, with mapped weights | 7B, up to 4,008 tokens | 70B, up to 260 |
| --- | --- | --- |
| a volunteer in `q8` | 1.5 | 5.0 |
| an auditor of 4 stages | 4.5 | 18.7 |
| the gateway | 2.3 | 0.6 |
| a verifier | 0.02 | 0.02 |

### One stage of the 70B, in each class

A session of 260 tokens, on 8 threads.

| | `exact` | `q8` | `bf16` | `fp16` | `fp32` |
| --- | --- | --- | --- | --- | --- |
| the volunteer: its prompt | 10 (56) | 11 (86) | 7 (55) | 6 (44) | 11 (74) |
| a token | 0.39 | 0.16 | 0.18 | 0.15 | 0.65 |
| its memory beside the stage's 4.5 GiB, in GiB | 0.2 | 0.4 | 16 | 16 | 32 |
| the hop's audit, by the reference | 10 (56) | 10 (61) | 8 (50) | 11 (62) | 18 (64) |
| the bound over the median honest error; promise 2 allows 8 | | 6.3 | 4.9 | 4.9 | 3.7 |

So the bound is as tight as [on small models](../crates/audit/docs/noise-bound.md#tightness), or tighter. But random weights have no outliers, and nobody has attacked it at this width.

### The rest

| | |
| --- | --- |
| a gateway at this width, with 32 sessions | 7.8 ms for each token, nearly all for the head; on the tiny model 0.15 ms |
| verifiers | a tenth of a core in all, at 45 requests a second; each about as much at 19,200 on the stand-in |

## Arithmetic

The target is 4,000 volunteers, and 1,200 requests a second of 256 tokens, 200 of them generated. One *pass* of the model over all that is 42 PFLOP/s.

The secret draw takes 20.8% of requests, and canaries add 2%: 274 audits a second. An audit computes each coarse hop once from its signed input, and all but the first again from the tokens.
**So auditors do 0.43 of a pass,** or 0.23 if everybody is in `exact`. A larger pool does not lower that share.

**Assumed:** a GPU such as an H200 keeps up 50 TFLOP/s in `fp32`, and in 16 bits 600 on prompts and 200 to 600 on generated tokens. A machine has 32 cores, and 8 GPUs or none.
With no volunteers, processors are taken to serve in 16-bit integers. The rows for GPUs are hypothetical: an auditor uses only its processor.

| | trusted machines for audits | if promise 2 may miss 1 in 1,000 | with no volunteers |
| --- | --- | --- | --- |
| processors, volunteers in `exact` | 3,800 | 2,100 | 4,800 |
| GPUs in `fp32`, volunteers in 16 bits or `q8` | **45** (360 GPUs) | 25 | **9 to 23** (70 to 180 GPUs) |
| GPUs with products in `fp16` | 4 (30 GPUs), and 36 more for their cores | 2, and 20 | 9 to 23 |

Add **59 gateways,** for the head's 1,900 cores, and 5 verifiers; and spares. With Llama 3's 128,256 tokens the head costs 2.6 times as much, in gateways and in auditors. A pool with no volunteers computes it on its GPUs.

- **Auditing in `fp32` costs more than serving in 16 bits.** Volunteers save GPUs only if auditors can use 16-bit products, and save machines only once the head runs on a GPU too, which it cannot today.
- **A GPU cannot help with `exact` or `fp32`,** nor with any hit. An auditor that falls back to its processor is a hundred times too slow.
- **Accepting one miss in 1,000,** for one in a million, halves the draw to 10.4%, and saves 46% of the auditors and none of the gateways. It is `MISS_CHANCE` in `crates/judge/src/coverage.rs`, and no setting.
- **Links.** In `q8` a token is 32 KiB at each hop. Gateways send and receive 10 GB/s, and auditors take in 21; audits in parts add to both.
- **A volunteer** serves 614 tokens a second, which takes a GPU: 8 cores do 25. It uploads 160 Mbit/s in `q8`, and half that in 16 bits, before audits. Its recent hops take some 3 GB in 16 bits, in a RAM disk if there is room.

## To repeat it

```sh
scripts/make-large-model /tmp/7b.gguf     # --layers 80 --distinct 2 for the 70B
cd tests && python -m manual.large_pool /tmp/7b.gguf /tmp/large q8:252 exact:252 q8:4000
cargo run --release -p hearthmesh-engine --example stage_cost /tmp/large/pool/model 1 260 8 q8
```

[The journal](real-sizes.md) says what broke at this size, and [measurements.md](measurements-of-version-1.md) what small models cost.
