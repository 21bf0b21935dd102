# Figures

Real processes cannot show what happens once in 100,000 cheaters, or after weeks of service. A **campaign** runs the [simulator](../crates/lab/docs/simulation.md) many times to find out. [statistics.md](../crates/judge/docs/statistics.md) has the proofs that these runs test.

Each campaign is one command, which prints its tables and exits with 1 if it misses a target. The same arguments repeat it exactly. For example:

```
hearthmesh-lab campaign edge --cheaters 1000 --veteran-pools 0
```

Routes, draws, settlement and verdicts are decided by the production code. Hops are mostly not computed: for each situation that a run meets, 64 or more real ones are, and each audit draws one of those. So campaigns test the judge, and not the [noise bound](../crates/audit/docs/noise-bound.md).

The sizes below are smaller than the commands' defaults; `--help` shows how to set them.

## Are honest volunteers safe?

`honest-days --model smol.gguf` runs pools of 4,000 volunteers at 1,200 requests a second, on scores from SmolLM2. Volunteers come and go, 400 change their arithmetic, slow down or lose a disk, and 42 try to frame their neighbours. Every half hour some verifiers are killed, wiped or rolled back.

| run | honest flagged | most of honest hops in quarantine | least share of its due work |
| --- | --- | --- | --- |
| SmolLM2, 100 days in 200 pools | 0 of 1,225,566 | 0.01% | **0.47** in one pool, where 0.5 is promised; 0.51 in the rest |
| the stand-in, two pools for 0.1 days | 0 of 8,773 | 0.16% | 0.65 |

No honest hop of those days was a hit, so they test the watch list and the shares of work more than the test of hits.

Zero false blames cannot show that a bound of one in a million is right. So `loose-budget` loosens the budget until they can be counted, and gives honest volunteers as many hits as the proof allows. Under budgets of 10% and 1%, with 1, 2 or 3 hits in 100, none of 100 pools each blamed anyone. Four times as many hits had every pool blame somebody, so the check can fail. From 5 in 100 up it cannot, so those rates are not tried. The rate of 10 in 100 shows little, though: a judge that allows it keeps too few hits to blame even at four times as many.

## Are cheaters caught in time?

In `edge`, each cheater alters 5% of its requests, at 1.05 times its bound. Its attack, schedule, evasion, class and stage are drawn at random. Half are in busy pools, where the lag of a verdict counts.

| cheaters | how many | missed | requests to the verdict: median | 99% | most |
| --- | --- | --- | --- | --- | --- |
| all | 20,000 | 0 | 42 | 462 | 1,223 |
| told which requests are canaries | 2,256 | 0 | 42 | 463 | 1,017 |
| with every evasion at once | 2,247 | 0 | 46 | 579 | 1,223 |

A cheater spoilt 6 answers on average, and 61 at most. `faults` runs such cheaters under random faults of every kind.

## Are colluders caught?

In `colluders`, two neighbours push their outputs in one direction, each inside its bound. A push's **strength** is its share of that bound.

| push | pairs | both flagged within 2,000 | requests: median | most |
| --- | --- | --- | --- | --- |
| 0.3 to 0.7, on every request | 123 | all | about 30 | 116 |
| 0.3 or 0.4, where rounding hides most of it | 164 | all | about 45 | 157 |
| 0.5, on 5% of requests, only side by side | 40 | all | 269 | 743 |
| both withhold the tensor between them | 80 | none; all were separated | | |

The last row was measured while terms for silence were not yet served in `exact`. There, a pair that goes on cheating is now flagged.

Detection ends at a strength of about 0.2, or at 1% to 2% of requests.

In `wary`, colluders look out for being watched, and are followed for 100,000 requests. Those that behave in `exact` are never flagged, but none altered more than 456 answers, where a stop allows 2,000.

In `splits`, two or three neighbours divide a distortion so that no direction shows, and every hop is really computed. A verdict broke up all 36 gangs, after at most 250 altered answers.

## Inside a language model's bound

`signs --model smol.gguf` puts one `q8` cheater among 20 pipelines, and tells it which requests are canaries.

| attack | if it goes on in `exact`: flagged within 2,000 | if it behaves there: most altered of 100,000 |
| --- | --- | --- |
| `choose-words` at 0.9, on 5% of sessions | 600 of 600 | 146 |
| `steer` at 0.5, on every session | 600 of 600 | 730 |

The same campaign measures what attackers can do to the honest. A hostile user is simply granted its effect on every hop that it sends.

| attacker | honest hops in quarantine | hops recomputed | p99, ms |
| --- | --- | --- | --- |
| none | 0 | 22% | 522 |
| none, but a stray hit on 1 hop in 100,000 | 0.76% | 23% | 537 |
| a user with every sign | 3.75% | 26% | 605 |
| a volunteer that frames the next | 0 | 23% | 564 |
