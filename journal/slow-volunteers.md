# A slow volunteer says what it can do

Two cheaters, inside their bounds, each took more time for a hop than their share of the traffic left them. Up to 23% of all requests failed,
with cores to spare. `scenarios/slow/saturated.toml` repeats that: 44% failed on a busy machine.

## The cause

Trips then had to settle in the order in which they were sent. One that sat in a slow volunteer's queue held back the seven others on its
route, and stand-ins spread that until every volunteer was out of quota. With only that rule taken out, none of 41,998 requests failed.
Sessions have done away with the rule.

That did not cure its relatives. We simulated 16 kinds of slowness in five pools, of 2 to 11 volunteers a stage. No one slow volunteer failed a request.
Several did, in two ways:

- A volunteer that keeps inside each timeout lengthens the next, until nothing that it does is late.
- When every dealt pipeline has a slow volunteer, the pool looks slow as a whole, and is waited for. The fast route is never found.

## The options

Failed requests with one volunteer at each stage that takes 100 ms a step. One simulated run of 90 s each; each row builds on the second.

| | 5 a stage, of 89,756 | 3 a stage, of 22,597 | 2 a stage, of 13,648 |
| --- | --- | --- | --- |
| as it was | 32,689 | 4,685 | 2,347 |
| **a step teaches the timeout at most three times the lower quartile** | 0 | 8,063 | 8,123 |
| halve the work in flight of both volunteers between whom a late step is stuck | 2,674 | 10,517 | 7,501 |
| ask who held a late step, and halve only that one's | 0 | 5,061 | 7,883 |
| **a volunteer that is behind says what an attempt costs it, and is paced** | 0 | 0 | 0 |

The two that lost were tried for minutes, and not committed. The first punished the fast neighbours, which were all that the pool had. The second
waits for a step to be late, and none is. Only the volunteer knows that it has a queue, and it can be believed, since its word
changes nothing but its own share. A pace also needs no recovery: after a hiccup, the next word is a small cost again.

With pacing, the first change made little difference. It stays for volunteers that are slow and do not say so.

On real processes, with 8 quiet cores and one run each: `every-stage.toml` failed 6,473 of 10,007 requests before, and none after. `saturated.toml` failed none of
41,998 either way, and its p99 fell from 2.5 s to 0.5 s.

## Slow openings

We first took these for harmless, since one slow pair failed nothing. Two pairs among four pipelines (`openings.toml`) failed 5,580 of 24,057 simulated requests.
While an audit waits, nothing later settles for anyone on its route, and stand-ins spread that as before.

| when audits hold the pool up | failed there |
| --- | --- |
| pause those in quarantine, all of whose trips are audits | 6,914 |
| and part two holders who are both slow | 0; but one such pair alone, harmless before, now failed 30% at twice the rate, by meeting everybody |
| **pause those in quarantine, and those whom an auditor found slow** | 0 |

A pause lasts 10 s, and comes only when some volunteer has used half its quota, so a pool with room to spare takes work from nobody. At first it came only
when requests waited. Then one gateway paused the slow ones and starved, behind the audits of another that had just enough room to go on using them.

## Slow rows

Rows of denormal numbers cost volunteers four times what others did, so one user could saturate them all. Flushing denormals to zero
would have changed results that the noise bound knows nothing of. The built-in kernel now multiplies such a row by 2⁶⁰ for the matrix
product, which changes no rounding but an underflow's. CPU time of all eight stages for 64 rows, six requests each, on a shared machine:

| rows | before | after |
| --- | --- | --- |
| normal | 23 to 29 ms | 33 ms |
| times 10⁻⁴⁰ | 96 to 124 | 29 |
| times 10⁻²² | 63 to 81 | 23 |
| one large value, and the rest denormal | 58 to 69 | 28 |

## What is left

- Hostile volunteers that are slow, keep quiet about it, and make up a third of every stage failed requests, as in the second row, until [slow steps were probed](bugs/bug-61-volunteers.md).
- Gateways do not tell each other whom they pause, so a quiet one can still hold up a busy one through a volunteer that is slow to open.
- An auditor takes up to twice as long over tiny rows. A volunteer's own backend may be slow with them too, and is then paced.
- Pacing is one more rule beside rests, partings, waivers and lost turns. Those deal with volunteers that lie, and were left as they were.
