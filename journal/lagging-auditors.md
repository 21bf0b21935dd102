# Auditors that lag are no outage

**The problem.** [At full size](where-the-time-goes.md#what-gives-way-in-order) two cells' audits were 80 to 100 s behind, with their windows wide open, and a quarter of all answers were `unverified`.
The scheduler's own model could not show that: it has no dispatcher, and its sessions last seconds.

**The new model** is `crates/dispatch/tests/gateway/lagging.rs`: five real dispatchers and schedulers, a real settlement clock, sessions of 70 to 170 s, and two auditors, one twice as fast as the other.
They fall to a part of the speed that the load needs. Figures are from the eight minutes that begin four minutes later. It has no lines, replays or canaries, and draws at the stand-in's rate.

## The cause

Auditors that end audits out of order leave the oldest open for over 4 s, so settlement is *held up*. The scheduler took that for an outage, for which nobody is refused, and forgot that they were behind.
Unverified answers are still drawn, so the auditors never caught up.

This is a cell of the whole load, with 125 pipelines and 300 requests a second, on one seed. Each pair is the answers that were unverified, and the audited ones as a share of what the auditors can do.

| | auditors share their time, at 50% of the need | the same, at 70% | oldest first, at 50% | kept |
| --- | --- | --- | --- | --- |
| 7847f772 | 74%; 43% | 13%; 83% | 0%; 92% | |
| It is an outage only if no audit has ended for 4 s. | 38%; 57% | 22%; 77% | 0%; 92% | yes |
| And a long backlog closes the window to a tenth of what auditors get through, not three quarters. | **20%; 80%** | 14%; 82% | 0%; 93% | yes |
| And their speed is counted in audits, waits for them are no part of a session's time, and "behind" is remembered for two sessions longer. | 14%; 77% | 12%; 83% | 0%; 93% | no |
| And the backlog that is aimed at is halved. | 11%; 74% | 9%; 84% | 0%; 90% | no |

So the two changes end the runaway, and gain nothing at 70%. The last two rows are five more rules that still miss the goal of 1%.
The tests have a fifth of that size. At 50%, with shared time, their first seed had 92% unverified before. Eight seeds now have 20 to 34%, and 50 to 84% of the auditors' speed; we had guessed at least 60%, and the test does not demand it.
With the oldest first, at 70%, that seed had 9% unverified, and all eight now have at most 0.1%.

**The order of audits matters more than admission.** Real auditors are between the two: each takes its oldest first, but their queues are apart.

On real processes the change does not show, since no run here held settlement up. `overload auditors twice --short --best 4500`, once each on three shared cores, had no unverified answer either way. It did 99% of that work before, and 115% after.

## What is left

- **Sessions come by waves** (bug 3800). A window that has closed leaves a gap in the sessions' ends two minutes later. The backlog then vanishes, the auditors seem fast, and the window lets the next wave in.
- **The first wave cannot be refused.** It is already under way when auditors slow down: 38% of the first four minutes' answers were unverified at 50%, where 47% had been.
- **While settlement still moves, an answer waits to end, with no limit.** With the oldest first, at 50%, the longest waited six minutes, before and after. Our guess is that new sessions crowd onto the few routes that have room. A user would have given up.
- Refusals go on for up to a minute after auditors have recovered.

Our first runs at full size showed auditors that took the oldest first doing only 70%. That was the model's fault: it let each end at most eight audits in a step.
