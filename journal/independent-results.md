# What the independent check saw

These are the results of [the independent check](independent-check.md), newest first. At 550ddfb and before, commands and paths are as they were then;
[docs/outside-check.md](../tests/README.md) has today's. "Held" for promise 5 then meant only that no leak was proved. The same figures
now count as [no evidence](one-harness.md#checks-that-passed-on-nothing).

## The run of 5 January 2027, commit 7ca3332

Somebody who wrote none of the system ran this, each pool alone on a virtual machine of 6 or 8 cores. `extra/power` ran across 14 machines in three sites, with real power cuts.

| commit | runs | requests | faults | held | broken | no evidence |
| --- | --- | --- | --- | --- | --- | --- |
| **7ca3332** | 35: the 18 scenarios, those drawn from seeds 11 to 19, and all of `extra/` but `smol` and `canaries-long` | 1,237,656 | 967 | 786 | 0 | 8 |
| e2c227d | 10: the five new ones, `streams`, `wire`, `disks`, seeds 9 and 10 | 191,419 | 270 | 275 | 0 | 1 |
| 5bd7375 | 27: the 18, and all of `extra/` but `smol` | 1,064,239 | 215 | 587 | 2 | 9 |

The new ones are `turns`, `turns-exact`, `turns-guessed`, `keys` and `parts`, on the tiny model. Each found all the faults that were planted in its record. At 7ca3332:

| promise | seen |
| --- | --- |
| **1** to **4** | Nobody honest was flagged, and no cheater that was due took over 1,770 requests. No read was stale or forked. Answers turned `unverified` within 1.87 s. |
| Later turns get the answers of a pool without reuse | 10,714 of 10,714 on honest routes. Of those, 9,328 were on a cache, and 196 of these lost a volunteer. `exact` ones had the same bits, also with guesses. |
| Keys of gateways, auditors, verifiers and the issuer are replaced, and an invitation and a token revoked | From 3 s after, no void token was taken in 4,154 tries, no old key was heard in 24, and the revoked volunteer was in none of 2,023 answers. |
| Auditors that hold some stages die | 28 of 28 checks held. |
| Power cuts, three of them on all verifiers | 23 of 23 checks held. |
| One greedy user | None of 2,143 other requests failed, but the slowest took 21 s, and 32 s at 5bd7375. |
| An upgrade under load | 19 of 19 checks held, from e2c227d. Both have format version 1, so no change of version was tried. |

**What broke, at 5bd7375:**

- **One answer of 360,015 in `extra/canaries-long` was 3.2% from the reference, on an honest route.** That is 3.5 times what the checker allows; the next worst was under 0.8.
  Its input was `sparse`, its route had two `fp16` hops and one `bf16`, and it stayed `audited`. The allowance assumes that later stages enlarge an error as they do on normal inputs, so this may be honest rounding.
  But the record keeps no inputs, and **the cause was not found.** That scenario was not run again.
- **In `parts` the checker blamed an honest route for a cheater's answer.** The user hung up 5 ms before the step by which the cheater's diary dates that hop. The rule was corrected, and somebody else checked the change.

**Three faults of the harness had stopped working** when volunteers began to keep hops in shared memory. `rot` and a volunteer's `full-disk` touched no hop, so `wire` and `disks` show less at 5bd7375.
A volunteer's `rollback` crashed the recorder in the first runs of seeds 9 and 10, which the table leaves out. All three were restored before `wire`, `disks` and those seeds gave the results at e2c227d.

**No evidence,** at 7ca3332:

- **Promise 5 is not shown.** Three scenarios are too short, with AUCs of 0.507 to 0.538. The long one gave 0.518 ± 0.005 at 5bd7375, which is over three standard errors above chance.
- In four scenarios whose volunteers withhold tensors, from 1.4% to 22% of honest hops were in quarantine.
- In `wishes` a cheater was neither flagged nor held in `exact` by the end, with fewer than 2,000 hops. At 5bd7375 that check held.

**Not tested:** a real model, canaries in conversations, the relay's key, auditors with a backend, large pools, and GPUs.

## The run of 5 January 2027, commit dd34395

Somebody who wrote none of the system or of the harness ran this on 10 virtual machines of 8 cores. Each pool ran whole on one machine, most of them two to a machine,
and some machines were much slower than others. After the last change to the bound, `streams`, `wishes`, `crashes` and `disks` were run again at deb1b2d: 112 checks held, none broke, and `streams` missed the same planted fault.

| runs | requests | faults | held | broken | no evidence |
| --- | --- | --- | --- | --- | --- |
| the 18 scenarios | 543,947 | 122 | 365 | 1 | 8 |
| 12 more: `extra/smol`, those drawn from seeds 5 to 8, and seven written for this check | 563,800 | 350 | 247 | 6 | 12 |

The seven restart nodes on full disks, keep a gateway's disk full past what it holds in memory, corrupt gateways' disks, cut routes one way, stall eight volunteers,
and add one greedy user to each kind of model. They are not in the repository.

In those runs nobody honest was flagged, and no cheater that was due took more than 1,781 requests. No read of the verdicts was stale or forked. Answers turned `unverified`
at most 1.85 s after the majority was lost. The checker does not look at the span of answers that a stop taints, so that was checked apart. It held in `wishes`, and in a
small pool through a gateway's crash, a crash with no verifier up, and a lost disk.

**What broke at dd34395:**

- **`canaries-mixed` refused 10,657 of 36,106 requests** as overloaded, beside `disks` on a slow machine. Alone on that machine it refused none. Commit 83aca7f had refused only 125 in the same
  pair there, twenty minutes earlier. Side by side on three machines, dd34395 takes about 4 to 5% more CPU for a request than 83aca7f at gateways, and 5 to 8% more at volunteers. Whether that explains the whole gap is not known.
- **Beside a greedy user of a language model, an honest volunteer got 0.24 of its due** of the other user's requests. Of 14 more runs, made to find the cause, one gave 0.25 and the rest at least 0.60.
  The check does not count the greedy user's work. Such a volunteer was mostly as busy as its peers, but for 10 s or more it was nearly idle. The cause was not found; unread streams that hold their slots, and a probation spent on a long stream, are suspects.
  The pool had two pipelines of four `tiny` stages. The ordinary user sent 20 requests a second, and the greedy one kept 200 connections, hanging up or not reading.
- **The list of tainted answers loses what a full disk kept a gateway from saving:** 4,070 of 15,340 when gateways were restarted meanwhile, and 2,865 of 33,088 when the disk stayed full
  for about 79,000 answers. Those of their receipts that were looked up still said `tainted`. This check found it, and [using.md](../docs/using.md) now says so.
- **`extra/smol` broke three checks,** because 8 cores cannot keep up with it. Of 346 requests, 13 were refused and 2 heard nothing for 70 s. Two of the 15 fell in an outage. At 83aca7f one request failed.

**What broke earlier that day, at 2000ab5** (32 runs, 1,526,782 requests, 554 faults; 643 checks held, 10 broke and 20 lacked evidence):

- **Promise 5.** In `extra/canaries-long` a classifier had an AUC of 0.520 ± 0.005 on 4,076 canaries, most of all by their size. That is four standard errors above chance, and right at the limit.
  It was not mended, and the run was too long to repeat.
- **`overload` lost 14 of 123,177 requests without a reply,** 3 of them in an outage; 83aca7f lost 4. A gateway that had refused a request with its body unread closed the connection without saying so.
  It now says so, and dd34395 lost none.
- `canaries-resent` refused 626 requests beside `canaries-long`. At dd34395 it had a machine to itself, so its pass does not show that mended.
- `canaries-mixed`, the two full disks and `extra/smol` broke as above. In `extra/smol` one wrong answer also stayed `audited`: its cheater had only 4 bad hops, and was not flagged.

**No evidence.** Three canary scenarios are too short to rule out an AUC of 0.52. In four scenarios whose volunteers withhold tensors, from 1.4% to 21% of honest hops were in quarantine, which the checker
leaves undecided. In `streams` the checker missed one of 24 planted faults, a verdict dropped after an outage: it demands that verdict only if the cheater has under 3 bad hops outside the outage, or 93 inside it.
The other 12 are checks that two language scenarios did not put to the test.

**Not tested:** power cuts, delays between machines, a language model with a full disk or a partition, its canaries, readmission, a stop's full length, large pools, and GPUs.

## The run of 5 January 2027, commit 550ddfb

```sh
python checks/run.py --binary BINARY checks/scenarios/NAME.toml   # each of the 16
python checks/streams BINARY
python checks/streams BINARY --scenario checks/streams/wishes.toml
```

Each ran once, two at a time on a virtual machine with 8 cores. Nothing failed, and nothing lacked evidence.

| run | requests | faults | checks that held | planted faults found |
| --- | --- | --- | --- | --- |
| the stand-in's 16 scenarios | 532,981 | 87 | 296 of 296 | |
| streams, in `fp32` | 7,042 | 22 | 31 of 31 | 24 of 24 |
| `wishes`: `q8` and `fp32`, with `exact`, checks, schemas and `n` | 3,924 | 13 | 33 of 33 | 14 of 14 |

| promise | seen |
| --- | --- |
| **1.** Nobody honest is flagged or starved | none flagged; the least share was 0.92 of its due |
| **2.** Flagged within 2,000 requests | at most 1,764. The five in `disks` that alter one hop were not due |
| **4.** Unverified within 2 s | at most 1.88 s |
| **5.** Canaries, by size, timing, source and rate | AUC 0.485 to 0.503, ± 0.02, so only one above 0.56 to 0.58 fails. With content, which is not promised: 0.66, 0.74 and, on rows of an embedding table, **0.999** |
| A checked `exact` answer is the reference's | 783 of 783, in every token and log-probability; 25 had lost a volunteer. Four others that asked were altered, and never called `checked` |
| Any other `checked` answer is within 0.3 nats | 1,071 of 1,071, the worst at 0.067. Three others had moved further, and were never called `checked` |
| `"check": true` decides | 1,489 of 1,530; the rest met a fault, and said why they could not |
| Schemas hold, and every choice comes | 307 of 307, none of them seen to be altered; 341 of 341 answers |
| Grounds are true, and a stop is no blame | two flagged on `drift`, two on `exact`; one was stopped, and kept getting work |
| Taints outlive a gateway's disk | 262 of 262, each with a flagged volunteer on its route |

**What failed on the way,** at 0f0fb2e or a build just before it:

- **The pool.** In `overload` an honest volunteer got almost no work for 45 s, and 0.41 of its due. 550ddfb shortens the pause that a late opening costs.
  Whether a run meets that case is luck, so one pass does not show it mended.
- **The checks.** The stand-in's backends now get dithered inputs, so the spies and `repeats-only` no longer knew an input again. The canary scenarios crashed, and `backends`
  reported a miss for a cheater with 2 bad hops. They now know an input by its signs. Pools set up by hand did not start where the machine had `arp_ignore` set.
  The first `wishes` sent schemas to `/v1/completions`, which refuses them. The second had no evidence on 0.3 nats, until its lower bound on the divergence was made sharper.

**Not tested:** `unverified` behind [a long audit](../crates/auditor/docs/audits.md), readmission, a stop's full length, a real model, and an answer moved past 0.3 nats from inside the bound.
The reference here is a calm pool's checked `exact` answer, so it is the program's own. The divergence comes from the 8 likeliest tokens, and can be too low.

The rest of this page is from earlier commits. Its miss of promise 5 counted content, which the promise leaves out.

**Every figure below for the stand-in is from commit 4f63307** ([language models](#streams-from-a-language-model) come last): 21 runs, 837,083 requests at 100 to 1,000 a second, and 347 faults. They are the 17 scenarios; those drawn from
seeds 5 to 7; and `power`, on 14 virtual machines with real partitions, delays and power cuts. Each ran once, the others five at a time on 20 cores. Of 395 checks, 393 held.
The other 2 are [the misses](#the-misses).

## The five promises

| promise | scenarios | commit | seen | miss |
| --- | --- | --- | --- | --- |
| **1.** Nobody honest is flagged | all; `backends` adds a user who tries to frame them | 4f63307 | 0 of 403 | |
| No quiet expulsion | all; hardest in `shrinking`, `slow-holders`, `overload` | 4f63307 | each got at least 0.90 of its due, over a run's last third | |
| **2.** Flagged within 2,000 requests | all but `canaries-*` | 4f63307 | 125 flagged, after at most 1,822; that cheater saved its bad hops for the end, in an overload | none; 6 more were [not due](#cheaters-that-were-not-flagged) |
| Stopped, where both holders withhold | `colluders`, `stonewall` | 4f63307 | the pair was parted; two that their neighbours shielded got no wrong answer through | |
| Withholding taints answers | `slow-holders`, `shrinking` | 4f63307 | 47 and 25 were listed, with no verdict | |
| **3.** Verdicts stay, in one order | all but `canaries-*`; hardest in `crashes`, `partitions`, `disks`, drawn, `power` | 4f63307 | 0 stale and 0 forked in 166,739 reads of 131 verdicts | |
| Streams agree; the chain binds the evidence | the same | 4f63307 | 36 of 36 streams; 131 of 131 hashes recomputed | |
| **4.** Unverified within 2 s of losing the majority | `crashes`, `partitions`, `overload`, drawn, `power` | 4f63307 | at most 1.86 s; 1.48 s when the auditors were lost | |
| Never guessed | the same | 4f63307 | 0 of 825 reads succeeded without a majority | |
| Inference keeps running | the same | 4f63307 | 0 of 41,611 failed, an overload's refusals aside | |
| Delayed is not dropped | `crashes`, `overload`, `power` | 4f63307 | 3 of 3 verdicts earned in an outage came | |
| 99.9% audited from 5 s after, unaided | all | 4f63307 | 100.000% in each run, of 525,597 in all; every reader resumed | |
| **5.** Canaries cannot be told apart | `canaries-mixed`, `canaries-tokens` | 4f63307 | AUC 0.642 ± 0.015 and 0.639 ± 0.020, where chance is 0.5 | **missed in both** |
| The same, among inputs not seen before | the same | 4f63307 | 0.540 ± 0.015 and 0.565 ± 0.023 | both pass, but are over two standard errors above chance |
| The same, where inputs come a few times and none is popular | `canaries-resent` | 4f63307 | 0.518 ± 0.014 | none shown; 920ffb4 gave 0.543 ± 0.013 |

## Also promised

| promise | scenarios | commit | seen | miss |
| --- | --- | --- | --- | --- |
| Honest routes give right answers | all | 4f63307 | 0 wrong of 737,928; the worst was 0.71 of its route's noise | |
| One answer or one clear error, within 30 s | all | 4f63307 | all 798,743 that went to a running gateway; the slowest took 24.0 s | |
| At most 0.1% of requests fail ([drills.md](../crates/lab/docs/drills.md)) | all | 4f63307 | 0 of 752,624, outside overloads and the loss of a whole stage | see [what is allowed](#what-is-allowed-and-hurts) |
| Overload gives 429 or 503, not collapse | `overload` | 4f63307 | 31,882 of 123,177 got a 503; answers were never more than 1.7 s apart; all else held | |
| Receipts say which answers to distrust | all | 4f63307 | 0 wrong of 57,693; 243 of 243 were `tainted` as soon as the verdict was seen | |
| Past answers are listed as tainted | those with a verdict, and a gateway that never crashed | 4f63307 | 0 of 140,725 missing | |
| Being slow taints nothing | all; hardest in `slow-holders`, `overload` | 4f63307 | 0 of 208,766 listed answers had no cause | |
| A full check decides | `disks` | 4f63307 | 8 of 8, of which 5 were wrong answers | |
| No work 2 s after a verdict | all but `canaries-*` | 4f63307 | at most 0.16 s | |
| The flagged get no new name | `crashes`, `disks` | 4f63307 | 0 of 2 got in | |
| Evidence stands alone | all but `canaries-*` | 4f63307 | 131 of 131 pass offline, and fail with one bit changed | |
| Colluders are flagged or parted | `colluders`, `suspects` | 4f63307 | three pairs flagged and two parted, after at most 316 answers side by side | |
| No process ends unasked | all but `power`, where the recorder cannot see it | 4f63307 | none did | |

## The misses

**Those figures for promise 5 include content and repeats,** which it no longer covers; the check now only shows them. A fifth of the requests repeat a popular input, no canary does, and so the first stage knows those to be real.
That alone gives 0.60. `canaries-mixed` gave 0.605 to 0.614 in four runs of earlier commits, and one run cannot say whether 0.642 is a worsening.

The tests among new inputs pass, but they are weak: with 166 to 362 canaries, only an AUC above 0.56 to 0.59 fails them. On `canaries-tokens` that test failed
at 99af6a4, with 0.595, and the tell that we measured there is not mended: in a pool's first minute, many real inputs hold a row that was never seen, and hardly any canary does.
[canaries.md](../crates/dispatch/docs/canaries.md) has larger samples and further tells. Promise 2 does not rest on secret canaries.

## What is allowed, and hurts

- **An overloaded pool is slow, and its outages reach further.** With its gateways starved it refused 15% of requests, and the median answer took 4.7 s. With its
  volunteers starved it refused 70%, and the median took 6.8 s. A slow attempt is likelier to overlap an outage: there, 5 s of a paused leader and 4 s without auditors left
  5,720 of 10,760 answers in 36 s unverified. Starved auditors and verifiers kept up with 1,000 requests a second, so their overload was not put to the test.
- **A stage that hides from the auditors stops the pool.** In `stonewall` every volunteer of two stages blocks them for 40 s, and 7,239 of 14,474 requests got a 503.
- **So does flagging the last volunteer of a stage.** In `shrinking`, 1,063 requests got a 503 before another came back.

## Cheaters that were not flagged

Five in `disks` alter one hop each, to test full checks. One in `power` lost its power a second after it began, with two hops altered. It then cheated in its own
self-test, which refused to start it again.

## Attacks beyond the standard scenarios

| where | attack | outcome at 4f63307 |
| --- | --- | --- |
| `backends` | cheats only on repeated inputs; swaps right rows; alters one value of the largest requests; gives values whose squares overflow; delays its bad hops; saves them for the end of the window | all flagged |
| `partitions`, `overload` | cheats only while the status says that nothing is audited | flagged |
| `wire` | hands over to an honest twin under its key; lets its disk and its neighbours' rot; blocks the auditors; comes back in a noisier class; cheats while strangers besiege the ports | all flagged |
| `hanging`, `hoarding` | volunteers sit on some hops for a minute, or hand them all in at once | 0 of 36,022 requests failed; the slowest took 3.0 s |
| `slow-holders` | plays for time, along with the other holders of its tensors | both flagged |
| `shrinking` | cheats as the last of its stage, or before a stage of one | both flagged |
| `suspects` | pushes inside the bound while auditors, a gateway and the leader fail | both pairs flagged |

## What this check does not test

- The two chances of one in a million. Those are proofs ([statistics.md](../crates/judge/docs/statistics.md)), and they rest on [the noise bound](../crates/audit/docs/noise-bound.md).
- Pools of more than 32 volunteers, NATs, HTTPS, backups, rate limits, and who may read a receipt. Drills and `scripts/test` are for those.
- Clients that take each refusal to all the other gateways. These send nothing twice; [the journal](overload.md#what-is-left) has the others.
- What a volunteer could learn of canaries from tickets, ids or openings: a backend sees only tensors and times. `hearthmesh red-team` sees the rest.
- The 2,000 requests of quarantine for a pair that withholds. From outside, only the end of wrong answers shows.

## Streams from a language model

Everything above is about the stand-in. `checks/streams` does the same for a pool behind OpenAI's API, through its public interface alone.

```sh
python checks/streams target/release/hearthmesh    # 4 minutes on 8 cores; needs only Python, `ip` and leave to make namespaces
```

It sends 40 greedy completions a second to four `fp32` stages of the tiny model, and holds each token and log-probability against a second pool that has no
faults. Four volunteers cheat. Among 22 faults, it kills and pauses volunteers in mid-stream (two neighbours at once too), gateways, auditors, the leader and a
majority of verifiers, and gives every verifier in turn an empty or an old disk. A check that lacks evidence says so, and the command then exits with 1.
At the end it plants 24 faults in copies of the record, such as a repeated token or a vanished verdict, and fails unless the checker finds each.

These figures are from one run of 7,042 requests, on a build between f3845e7 and f5a4208. All 30 checks held, as they do on three earlier runs of this or a like scenario.

| promise | seen |
| --- | --- |
| **1.** Nobody honest is flagged or starved | 0 of 8; the least share was 0.87 of its due |
| **2.** Flagged within 2,000 requests | 4 of 4, after at most 230 |
| **3.** Verdicts stay, in one order | 0 stale and 0 forked in 10,838 reads; 5 of 5 lost disks caught up within 0.7 s, and gave the same evidence |
| **4.** Unverified within 2 s | at most 1.18 s (1.75 s in an earlier run); 1.42 s without auditors |
| Never guessed, never dropped, and answers go on | 0 of 373 reads succeeded; 1 of 1 verdicts came; 0 of 851 requests failed |
| Audited again from 5 s after | 1,254 of 1,254 |
| No token is lost, repeated or changed | 0 of 6,181 answers from honest routes, of which 268 lost a volunteer in mid-stream |
| One answer or one clear error | none failed of the 6,450 whose gateway stayed up |
| Every answer has a receipt, which moves only as allowed | 6,793 answers, 417 of them broken off; 29,314 look-ups |
| Users learn which answers to distrust | 4,048 of 4,048 look-ups after a verdict; 28 of 28 wrong answers; 890 of 890 listed |
| Evidence stands alone, and needs an operator's token | 4 of 4; 56 of 56 others were refused |

- **A gateway's lost disk lifts some taints.** An answer whose flagged volunteer was a replacement goes back to `unverified`: 10 in this run, and up to 26 in others.
- **Two honest neighbours that stop together go into quarantine.** In the first run, nearly all streams then came in bursts, with silences of 4 to 6 s, for over two minutes.
- One run's verdict from an outage was at first reported as "no evidence". The check wrongly counted bad sessions that came after the verdict, and was corrected.
- A later run, on a build from about f5a4208, broke nothing but exited with 1, since that check lacked evidence. The verdict came 0.6 s after the outage, but
  4 of the cheater's 66 bad sessions fell in that time.
- A review found that the correction had also loosened what counts as earned, and that the outage's cheater had been given another attack. Both were put back. In the one
  run since, at f5a4208, all 30 checks held and all 23 planted faults were found. Its longest pause in a stream was 4.8 s.
- `--scenario checks/streams/smol.toml` uses SmolLM2, with 1.4 MB of evidence for a verdict. In one run of 409 requests nothing was broken, and 4 checks lacked evidence.
- It does not test chat, sampling, other classes, canaries, colluders, partitions or power cuts. The second pool runs the same engine; `checks/greedy.py` compares that with `transformers`.
