# One floor, steered by lateness

## The problem

The old floor guessed at lateness from the number of sessions, their users, and probes at the auditors. It also refused requests by rules of its own, and each token took two locks that the whole gateway shared.
At the target's crowd it cost 19% of tokens while auditors were idle. And no drill could judge it: `short-turns` kept promise 5 with no floor at all.

## The drill came first

A fault, `squeeze`, freezes the auditor for 30 ms in every 45. The control is a build with the feature `no-floor`. Each row is one run, on four cores of a machine whose load was 60 to 130 on 32. The score is the highest that decides.

| drill | floor | canaries late | score | ruling | first token p50, gap p99 |
| --- | --- | --- | --- | --- | --- |
| `squeezed`, 50 s | none | 98% | **0.947** (0.909 to 0.984) | **broken** | |
| `squeezed` | K up to 128 | 1.0% | 0.507 (0.497 to 0.517) | kept | 0.69 s, 115 ms |
| `squeezed-audits`, 100 s | none | 33% | 0.524 (0.508 to 0.540) | too few to tell | |
| `squeezed-audits` | the old one | 0.5% | 0.501 (0.493 to 0.510) | kept | gaps of 6.6 s |
| the same | K up to 16 | 6.4% | 0.522 (0.514 to 0.531) | too few to tell | 2.5 s, 60 ms |
| the same | K up to 32, and batches by deadline | 3.6% | 0.513 (0.505 to 0.521) | too few to tell | 1.0 s, 49 ms |

`squeezed-audits` was written first, and is a poor gate. Its audits fall behind, so sessions wait seconds for a route while their displaced answers are written ahead, and even the control hardly shows. `squeezed` has less traffic.
In the heavier one K stood at its cap, and late canaries came in clumps, 20 to 40 s apart. Their cause was not found. These runs were made before admission heeded the cap.

## What was built

[The rules](../crates/gateway/docs/floor.md) are in one place. These were the choices.

| choice | the other way | why |
| --- | --- | --- |
| K follows a quantile of *needs*, the K at which each answer would just have been on time. | Up 10% for each late canary, and down a little for each other. | At one answer a second, that takes 23 minutes to halve K. |
| Only a canary that was seen to wait raises K. Others can only keep it from falling. | Every canary steers. | In a small pool the next session's floor would tell that the last was a canary. |
| A user's late canaries raise its own K, and the common one once. | One K. | Users can see which answers are displaced, and so can make late ones at will. |
| A user waits for its own open prompts. | Leave floods to admission. | Sixteen choices of one prompt are late before any feedback comes. |
| Past 16, K lengthens only waits. | One cap. | Stalls need a K of over 32 of a short answer. That would hold a long prompt for minutes. |
| Each gateway has its own K. | One for a cell, told through the auditors. | Not built. It is the fix for K80, below. |

## The auditor's batches decide K

The first simulation let each stage fill its own batches, as auditors did. A token then rides with another answer's prompt. These are a 135M's costs at 50 requests a second, with volunteers that take no time. The flooder sends 1,000 prompts in every 20 s, and the chooser 64 that are all displaced.

| the auditor | highest K, quiet | beside the flooder | beside the chooser | others' canaries late there |
| --- | --- | --- | --- | --- |
| fills its batches | 7.2 | 16, the cap | 16 | 1.8% |
| holds steps back while a more urgent one has little slack | 3.0 | 9.4 | 16 | 38% |
| holds back all but a token's worth | 3.2 | 5.7 | 16 | 37% |
| runs one batch at a time, of steps at the most urgent one's stage | 2.5 | 2.9 | 3.7 | 0.6% |

The first row's model did not have stages, and so flatters. The wrong guess in the middle two was that a few tokens are free company anywhere. They are so only at the same stage, where they share a reading of the weights.

With one user's steps given a third of the time, five seeds had the median K at most 1.25 times the quiet one. The highest K was 1.77 times in one, and a later test had 1.53. So it is now a quarter, which was tried on that test's seed only.

A prompt passes auditors that hold different stages as a pipeline: with two it takes 0.53 of the time, in virtual time. Inside one auditor it does not, since all stages share a device, and a token would wait for a batch at each.

## What feedback cannot do

**It cannot hold 0.5% where canaries are few.** To see one in 200, a gateway that has a canary every three seconds would have to remember ten minutes, and the floor is to be back within five. About one canary is late in every 100 s, whatever their number.
Made-up answers show a slow auditor, but not two canaries that meet.

| in virtual time | canaries late |
| --- | --- |
| a cold start on an auditor that is five times slower, with 0.3 canaries a second; with K held at 2 | 2.8%; 99% |
| an auditor that keeps slowing fivefold at once, with a canary in 25 s | 0.4% |
| eight gateways that share an auditor and its bursts (K80) | 3.0% |

Promise 5 allows about 4%, and real routes hide more than these. **Nor can it foresee:** in the drill, some 35 canaries were late in the 4 s after the squeeze began.

**Nor can admission stand in for a deadline.** With the old floor's refusals gone, a crowd of long prompts on a busy machine was admitted at a K of 2, and got its first tokens at 16, after up to 38 s. So one rule came back: in an overload, a floor that allows no token in 25 s refuses.

## Back toward 12 in 5,000

The old floor's tests let 0.24% of canaries be late. All figures here are from virtual time, in which volunteers hide nothing, with 50 requests a second and 2% of canaries unless a column says otherwise.

**Many users who keep only displaced answers (532).** Each had a quarter of the auditor, so ten had all of it. Now those who have hung up, or gone on with a displaced conversation, share one part. The figures are others' canaries that were late.

| a chooser's deadline is four times | 40 users, one each | 10 users, 64 in all | one user with 64, if the others have all hung up too |
| --- | --- | --- | --- |
| its own work | 19% | 48% | 0.7% |
| all choosers' work | 0% | 0.3% | **9%** |
| its own, times their number | 1.3% | 1.3% | 1.2% |
| **its own, and twice that for each other one** | 0% | 0% | 0.3%, with the weight below |

The second row puts every honest user who hangs up behind one attacker's whole crowd. In the last, such a user is still late beside many attackers, as on the old floor.

**The first of a burst (3561).** A test on real processes now and then had one late canary of a user's 16. In virtual time it was the first, every time: its floor allows for no other, but its deadline counted all 16. Now the oldest answer of a user who has not chosen counts its own step alone.
Counting only the steps that are due sooner also cured it, but let one chooser raise K to 10.

**A steady crowd (3560) is not mended.** K sinks until some canaries are late.

| change | steady | cold start, slow auditor | eight gateways (K80) | why not |
| --- | --- | --- | --- | --- |
| none | 0.6% | 2.8% | 2.8% | |
| canaries' needs weigh 1.6 times | 0.1% | 1.1% | 2.0% | After an overload K stays at 4.0, where it had been 3.0. So the floor is not back in five minutes. A weight of 1.3 fails likewise. |
| only late ones' needs do | 0.6% | 2.3% | 2.7% | It gains nothing. |
| a margin of 40 ms, not 12.5 | 0.3% | 2.0% | 2.6% | Every first token on a quick route comes 55 ms later. |
| K is at least 3 | 0% | 2.8% | 0% | Every floor is half as high again, also for one stream. |

The last is the one to build on: a least K that rises with the load which the coin is expected to give an auditor would cost a quiet pool nothing. It was not built.

## A flood, and the cost on home lines

Each is one run, on three cores of a machine whose load was 60 to 200 on 32.

**`flood` is undecided.** It scored 0.516 (0.506 to 0.526) for the first stage, and 0.514 (0.504 to 0.524) for a tenth of the pool, with 6,412 canaries scored. Both intervals are above 0.5, so there may be a faint leak. Of 7,954 canaries 110 were late, or 1.4%. No request failed, and none was replayed. [A longer run](promises-with-one-stream.md) has since kept the promise.

**The cost missed both goals,** which are 2% of tokens and 5% of the first token. This is `home` cut to 80 s at 20 requests a second, with the same traffic in two pools that ran side by side. It is far smaller than the target's crowd, and a busy machine raises K.

| | no canaries | 2% | cost |
| --- | --- | --- | --- |
| the median first token, ms | 132.8 | 141.3 | 6% |
| the median stream's tokens a second | 16.3 | 14.8 | 9% |

The same pair of `home-chat` was stopped unfinished after 13 minutes. The other drills of `scenarios/canaries/` were not run.

## Beside llama-server

`scripts/against-llama-cpp` with SmolLM2-135M, on four cores with AVX-512 VNNI. The weights were widened from 4 bits. It is one run, on a machine whose load was about 170, where llama-server's spinning threads suffer most. The column in brackets is from an earlier, quieter run. Every answer was the reference's.

| | llama-server | the old floor | this one |
| --- | --- | --- | --- |
| one stream, tokens a second | 83 (170) | 43 (83) | 42 |
| 32 streams | 148 | 526 | 533 |
| a later turn's first token, s | 0.25 (0.13) | 0.14 (0.12) | 0.11 |
| the first token after 2,000, s | 7.1 (3.2) | 2.6 (2.4) | 2.5 |

So both first tokens meet their goals with VNNI, as they did before. **A long prompt gained nothing.** With no canaries it takes 0.72 s, so the model of its cost is probably too high by half, and K doubles that. Eight cores with AVX2 alone, where the old floor missed both goals, were not timed.
