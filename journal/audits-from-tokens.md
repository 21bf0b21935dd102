# Audits from tokens

## The problem

A route in `exact` had a short cut: a whole, clean audit compared hashes. Everything else fetched tensors: a mismatch, a quarantine, a look-back. So volunteers stored both tensors of every hop, 131 KB for a token of the 1.7B.
A cheater was asked to open before its hit was saved. Each later turn was audited from its first row. And once clean audits asked nobody, any opening told a volunteer that a case was open.

## Decisions

**Every audit of such a route starts from the tokens,** even that of one late hop. The plan was to keep fetching inputs for the look-back, which computes one stage and not 4.5 on average. We pay that, because a look-back that asks nobody
cannot be noticed, withheld from, or lost in a power cut. A case is rare, and ends at its third hit or so. The cost was not timed. It also falls on pools in `f32`.

**The audit stops at the first hit, and a sequel does the rest.** The sequel is an ordinary order that waits in the dispatcher's queue until all gateways have acted on the hit. Waiting in the gateway's shell was the first idea, but the simulator would not have had it.
It asks every stage from the hit to its last hop. Asking only the wanted hop and its neighbour would frame that neighbour, who no longer has an output to show.

**Volunteers store inputs, and the first stage nothing.** By arithmetic that is 15 KB for a token of the 1.7B; the tiny model's second stage stored 137 bytes for a row of 128 values.
A later turn signs for the old rows again, cut anywhere, so it needs the output. That is held with the session. Hash states at page ends would be smaller, but turns could then be cut only there.
`--memory-mib` counts those rows; `--cache-mib` does not. Inputs are still kept for 512 hops, which the look-back after a stop counts on.

**The second trusted node is the auditor that has the job.** It holds the tokens anyway. Putting them in reports to the leader would send users' words to the verifiers. Before, an heir gave auditors 1 s to vouch if requests waited,
which a real audit exceeds, and then had every hop of the route drawn for 2,150 requests. Now it takes the job and sees it through. This has tests of the dispatcher and of the auditor, and none of its own on a whole pool.

**The cache only clears.** A mismatch is computed again from the first row, so no evidence rests on it. Keys are hashes of pages of input, which also serves an auditor of later stages. They include the user beyond a declared prefix, since anybody can time a full check.
A cached audit is left out of the forecasts of long audits, which go by the quickest seen.

## Wrong guesses

- **That the old rule for a silent pair would do.** On real processes a second cheater that withheld right behind the first was sometimes never published as stopped. The first had been flagged and had left, and its absence excused the pair. It holds no output, so it now excuses nobody.
- **That audits are the cost.** At the usual draw they are about 0.17 of serving alone. In a small pool the unbatched work beside them can cost more.

## Every run

The method is in [capacity.md](../docs/capacity.md). All are on four cores of a machine with a load of 17 to 95, once each. The old program was not measured. Times are seconds of processor time.

| model | turns | requests | canaries | gateway | auditor | verifiers | alone | share | at the usual draw |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1.7B, early | 1 | 32 | 1 | 205 | 194 | 5 | 484 | 0.84 | 0.60 |
| 135M, early | 2.5 | 22 | 0 | 17 | 17 | 1 | 52 | 0.68 | 0.59 |
| 1.7B | 1 | 49 | 0 | 22 | 141 | 3 | 491 | 0.34 | 0.23 |
| 1.7B | 2.1 | 63 | 0 | 28 | 291 | 4 | 486 | 0.67 | 0.32 |
| 1.7B, one stream, `--canary-share 0.5` | 1 | 3 | 3 | 5 | 82 | 1 | 25 | | |

In the early runs the gateway still computed displaced answers, volunteers did not yet keep batches together, and every answer ran to its end, the last ones alone. Three trials of the script, with one to three requests, are left out.

Three runs of the 1.7B on 32 quiet cores, with 64 conversations at a time, gave no figure: each passed its limit of 450 s, at 10 to 13 busy cores, and printed nothing. We do not know why. The script then waited for every answer, and asked again after each refusal.
It now hangs up at a set time, and has not run on 32 cores since.

## Left

1. **Too many audits of later turns:** 43 of 63. The cause is not confirmed. A session over four times the median is always audited until an audit of its size has been timed. A new gateway's median starts at the first session to end, which is short,
   and cached audits are not timed. Timing them by the rows that they computed is the first thing to try. Then measure a pool with real batches, three times over.
2. **Displaced answers in a small pool.** One row reads all the weights, with every thread waiting for memory. Fewer threads for such a batch, or audits held back to ride along with it, should help. Neither was tried.
3. An heir reports a hit that it finds only as an erased draw.
4. The simulator has audits from tokens and sequels. It has no cache and no takeover, and its volunteers still show outputs.

## Why 43 of 63 later turns were audited

A session is always audited if it is four times as long as those of half of the other users. A user's usual length began at its first session and moved by 2% with each. So in chat it stayed at the first turn, which is the shortest.

A model of that rule on 8,000 conversations with the trace's sizes gave 0.655, where 0.67 was measured. These are audited rows for each new row, so they leave out the gateway.

| a user's length is | always audited, at 2.5 turns | cost | with single turns |
| --- | --- | --- | --- |
| about its first session | 22% | 0.655 | 0.29 |
| **its latest session** | 5.5% | 0.494 | 0.29 |
| that, and the gateway's usual length is its upper quartile | 5.2% | 0.488 | 0.289 |

The second was built. The figures are calculated, and no pool has been timed since. The draw alone costs about 0.42 here, so the goal of 0.45 leaves little room.
Asking that a session be long for three quarters of the other users would remove most of the rest. It was not taken, since a quarter of the users could then hold up the others.

## Open sessions count toward the usual length

The first sessions to end are the shortest, and the rule knew only those. So in a young pool most ordinary sessions counted as long, and were all audited.
The rule of commit e2203554 is now in: open sessions count with their rows so far, and the usual length begins as the median of the first 32.
That commit's journal has the options. Its model gave 0.31 audited rows for each new row in place of 0.52, for 40 streams and 95 requests, and 0.48 for 0.49 in a pool that has run for long. No pool was timed again.

## An audit with rewinds is one prefill

Each run of rows between two rewinds was a step of its own, and read all the weights. The obstacle seemed to be that a wrong guess's rows write to the same page as the right ones, and that no device can copy a page.
But only attention cares about order. So a batch may now have several chunks of one session: all share each product, and in each layer they use the cache in *rounds*. No kernel changed.
Copying pages would let the runs attend side by side, but the processor's seals go by address, and a recurrence would replay its state for each run. It was not built.

- A batch stops before a run that goes back beyond the batch's own first row. Otherwise the guard could not repeat it.
- The runs of different sessions share rounds. On a card each round costs two launches a layer, which was not timed.

## Audits have no guard

A flipped bit cannot make a hash match, and a mismatch is computed again with the guard. The same holds for the second computing of a displaced answer. We first meant to guard that,
but its check would then have taken twice as long as a real answer's, which a user's next turn could show to a volunteer. A flip can now stay in the cache, so the cache is emptied whenever the second run clears what the first did not.

Three layers of the 1.7B's shape in W8, on three busy cores, for a prompt of 1,000 rows and 70 steps of 5 rows, of which 2 were wrong. These are seconds of processor time, in four alternating runs.

| | no guard on the device | the processor's guard |
| --- | --- | --- |
| a step for each run | 1.88 to 2.42 | 3.68 to 4.50 |
| one prefill | **1.17 to 1.54** | 2.14 to 2.89 |
| one prefill, which drops the guard | | **1.08 to 1.60** |
| as many rows with no rewind | 1.18 to 1.40 | |

## Hundreds of requests, on quiet cores

`python -m manual.trusted_cost MODEL FOLDER --streams 48 --turns T --seed N`, with SmolLM2-360M in W8 and no drafts, on 32 quiet cores with AVX2 alone. The 1.7B would have needed over half an hour for each size there.
Odd seeds ran a97fa9fc and even ones ae19bdc4, which differ only for pools with regions. Users hung up after 180 s with seeds 1 and 2, and after 130 s with the others and with ten turns. Seeds 3 and 4 were added to pass 500 requests. Times are seconds of processor time.

| turns drawn | seed | requests | failed | canaries | gateway | auditor | verifiers | alone | share | at the usual draw |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 1 | 178 | 0 | 4 | 67 | 463 | 4 | 1,564 | 0.34 | 0.39 |
| 1 | 2 | 174 | 0 | 6 | 66 | 682 | 4 | 1,500 | 0.50 | 0.40 |
| 1 | 3 | 122 | 0 | 3 | 47 | 397 | 4 | 1,255 | 0.36 | 0.35 |
| 1 | 4 | 133 | 0 | 2 | 42 | 358 | 3 | 1,146 | 0.35 | 0.33 |
| **1** | **all** | 607 | 0 | 15 | 222 | 1,899 | 15 | 5,465 | **0.39** | **0.372** |
| 2.5 | 1 | 208 | 67 | 6 | 81 | 701 | 4 | 1,222 | 0.64 | 0.50 |
| 2.5 | 2 | 191 | 231 | 3 | 77 | 716 | 4 | 1,395 | 0.57 | 0.40 |
| 2.5 | 3 | 150 | 171 | 3 | 53 | 414 | 3 | 944 | 0.50 | 0.45 |
| 2.5 | 4 | 154 | 0 | 3 | 47 | 384 | 3 | 943 | 0.46 | 0.48 |
| **2.5** | **all** | 703 | 469 | 15 | 256 | 2,216 | 15 | 4,504 | **0.55** | **0.455** |
| 10 | 1 | 222 | 0 | 0 | 70 | 285 | 4 | 658 | 0.55 | 0.58 |
| 10 | 2 | 200 | 19 | 25 | 81 | 515 | 3 | 520 | 1.15 | 0.95 |
| **10** | **all** | 422 | 19 | 25 | 151 | 800 | 7 | 1,178 | **0.81** | **0.741** |

**Single turns miss the goal of 0.3, and 2.5 turns just miss their 0.45, with runs on both sides.** Ten turns have no goal, and under 500 requests.

- Hanging up cuts conversations short. Those drawn with 2.5 turns had 1.6 served, and those with ten 3.2, so whole ones would cost more.
- *Failed* requests were refused or came back short, while 48 users asked again as soon as they could. The script does not say why. No answer was `unverified`.
- The draw is no longer the excess: 145 of 607 single turns were audited, where 136 were due. But the auditor spent 12.8 ms for each audited row, and serving alone 8.7 for each row. Its time includes displaced and made-up answers, whose lone rows read all the weights. We did not time those apart. The run with 25 canaries, which a conversation keeps once it has one, points to them.
- **With drafts it was not measured,** since this pool has no lines. At [1.8 rows a token](drafts.md) the auditor's 0.33 would be 0.37 by calculation, against a goal of 0.45.

## What trust costs

As of 0fd538d5.

### Measured

SmolLM2 1.7B in W8, with sizes from `data/azure-conv.csv`, default settings and no drafts. Eight volunteers, a gateway, an auditor and three verifiers shared four cores of a very busy AMD EPYC, and served 10 or 12 conversations at a time.
*Alone* is the same engine with the same requests, up to 64 in a batch and each conversation's cache kept, timed on one stage and scaled to eight. Each column is one run of about five minutes. Times are seconds of processor time.

| | single turns | `--turns 2.5` (2.1 served) |
| --- | --- | --- |
| requests, and how many were audited | 49, 15 | 63, 43 |
| rows audited, and rows that the auditor's cache spared | 17,097, 0 | 33,093, 43,648 |
| the auditor | 141 | 291 |
| the gateway | 22 | 28 |
| the verifiers | 3 | 4 |
| alone | 491 | 486 |
| **the trusted nodes' share of that** | **0.34** | **0.67** |
| calculated for the usual draw | 0.23 | 0.32 |

The last row scales the auditor's time to the rows that the draw and canaries would have audited on average. 15 of 49 may be luck, but 43 of 63 is not. That run took a fifth of later turns for [unusually long](../crates/auditor/docs/audits.md#long-audits). The present rule takes one in twenty, for a calculated share of about 0.5, and has not been timed.

No canary fell in either run. In a short run with three, their displaced answers cost the auditor about 3.6 times what they would in full batches. At one request in fifty that adds roughly 0.07 to each share.

Pools that are not in integers [cost far more](capacity-before-integers.md), and so do coarse routes.

### Arithmetic for a 70B

Nothing here is measured. The target is 4,000 volunteers and 300 real-sized requests a second, which is about 410,000 rows a second at 137 billion operations each. A GPU is assumed to keep up 600 TOP/s in integers.

| | share of all rows | GPUs |
| --- | --- | --- |
| serving alone, if generated tokens cost no more than a prompt's | 1 | 94 |
| audits of single turns: the draw's 20.8%, and canaries | 0.224 | 21 |
| displaced answers, if they share full batches | 0.02 | 2 |
| the head, with 128,256 tokens | 0.002 | under 1 |

- **Later turns.** A conversation's audit computes the rows since its last audit. At 2.5 turns that is about 0.42 of the rows that a server with a cache computes, and 0.56 if auditors have no room to keep it. A row of a 70B takes about 240 KB in their cache.
- **A case.** The audit of one hop computes the stages before it too, so on average over half a route. A look-back has up to 256 of those, and ends early with the verdict.
- **Accepting one miss in 1,000,** for one in a million, halves the draw to 10.4%. It is `MISS_CHANCE` in `crates/judge/src/coverage.rs`, and no setting.
- **Links.** An audit that passes takes nothing of volunteers' uplinks. Its auditor is sent one row, the token ids and the signed hashes.
- **A volunteer stores** 8.5 KiB for each row of its last 512 hops, and the first stage nothing.

### To repeat it

```sh
cargo build --release --workspace --bins --example serve_alone
hearthmesh init /tmp/once --model hf.co/HuggingFaceTB/SmolLM2-1.7B-Instruct --stages 8
cd tests && python -m manual.trusted_cost /tmp/once/model /tmp/cost --streams 12    # and with --turns 2.5
```
