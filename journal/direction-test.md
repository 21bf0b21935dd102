# Convicting by direction without framing anyone

Colluders stay inside the bound, so only the direction of their errors gives them away. A suspect gets 40 to 100 canaries in 2,000
requests, and the 4,000th volunteer's threshold is 28 nats. So each probe has to yield about a nat, under a null that honest
machines really meet.

## The null

| null | nats a probe, at a cosine of 0.7 | why not |
| --- | --- | --- |
| the error favours no direction | over 50 | False. See below. |
| its mean cosine with any direction is at most 0.25 | 0.31 | 92 probes: too slow. A bounded mean allows an error that points straight along the push 6 times in 10. |
| its mean *squared* cosine is at most 1/16 | 2.0 | Chosen. It still assumes no symmetry and no tail. |

Those are calculated. The starting design expected some 60 observations to a conviction; this takes 12 to 17 for a push of 0.3 times the bound.

## The wrong guess: fresh signs and dither are enough

Canaries follow live traffic, so users can shape their magnitudes; only the signs are fresh. We expected that, the escort's dither,
and taking out the error's parts along the input and the branch to leave nothing steady. We measured the largest share of an honest
error's square that one direction holds, which the null puts at 0.0625 (1,024 rows; sampling alone gives 0.009):

| canaries shaped as | raw error, worst class | clipped and projected |
| --- | --- | --- |
| normal | 0.015 | 0.015 |
| 3 fixed channels 60 times larger | 0.28 | 0.14 |
| 4 huge values, the rest zero | 0.47 | 0.27 |
| 1 fixed channel 1,000 times larger | 0.99 | 0.93 |

With one large channel there are only two inputs, as far as the block can tell, whatever the other 255 signs are. A user could
have framed an honest volunteer with it. Our first guard, which skipped a probe whose clipped *input* was like an earlier one's, does
not see this, because clipping hides exactly that channel. What decides the roundings is the branch. So a probe now counts only if
its branch is unlike that of every earlier probe in the case. `evidence check` applies the same rule, so one popular input repeated
cannot be dressed up as a push either.

A random search over shapes (`--example honest_bias`) then found one more: odds of 2.2, where the null allows 1, for unfused `fp16`
on rows whose squares overflow. Such a machine returns its input. That error lies along the branch and should have vanished, but we
had taken the branch from the input *before* the class rounded it, and scaled the tiny remainder up to full length. With both mended,
the worst of 1,000 shapes for each class is 0.66 (truncating `tf32`, one rigid outlier), and the median 0.04.

## Weighing channels

Rounding the output is most of the noise at late stages, and is largest in the largest channels. Dividing each channel by the noise
that the bound allows it helps on both sides (`--example probe_power`, `bf16`; the unweighed version is `41e241a`):

| | unweighed | weighed |
| --- | --- | --- |
| probes to convict 0.3, stage 8, normal inputs | 20 | 17 |
| 0.25, the same | 30 | 23 |
| 0.3, stage 8, rows of all scales | 35 | 27 |
| worst honest odds | 0.37 | 0.24 |

## Giving up too soon

A case used to be dropped after 12 probes if its e-value was below 1. In 100 simulated runs of the hardest pair (`fp16`, stages 7 and 8,
0.3 times the bound, rows of all scales), 3 of the 200 colluders were let go that way and took over 2,000 requests: a weak push loses
its first bets, while the sum of its errors is still mostly noise. A case now goes on until the logarithm of its e-value is below −3.5,
which an honest volunteer reaches about as soon as before. Then none of 800 took more than 1,024. In a pool of only two pipelines,
where few canaries can be steered, 9 of 800 such `bf16` colluders still took over 2,000.

## One secret row

Summing a request's rows would strengthen a push by the root of their number, but an honest bias just as much, and users choose the
number. Taking the worst row would let a cheater offer a decoy. One row picked by a secret hash has neither fault, costs 1.4 µs, and
is one exhibit. A probe now gives up to four such rows, each a bet of its own ([hiding-a-case.md](hiding-a-case.md)).
