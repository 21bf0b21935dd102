# Half a share, beside slow volunteers too

The least share of work had been kept at a quarter, since an honest volunteer got under half beside slow ones.

## The cause

When a pipeline's first stage had four attempts in flight, the router drew a second pipeline and took the less busy. So one slow volunteer cost the seven others of its pipeline their turns,
and nothing repaid those. That rule was older than pacing, by which a slow volunteer gives up only its own turns.

## The options

The least share of any healthy volunteer, over the 28 pools of `slow_volunteers_cost_nobody_a_request`, in four simulated runs of each:

| | least share | failed requests |
| --- | --- | --- |
| the better of two pipelines (78f843c) | 0.60 to 0.93 | 0 |
| **pipelines drawn evenly** | 0.91 to 1.02 | 0 |

The p99 was about the same in most. With a slow volunteer at every stage its mean was from 0.8 to 1.1 times what it had been.

We expected to be done, but another test failed. Neighbours that stall only one volunteer's attempts, for 3 s each, left it 0.53 of its share among 40 pipelines, where 0.6 is asked.
Each time that a route penalty ran out, the pair was given seven attempts before the first was known to have failed. The old rule had damped that by accident.

So a pair that meets again now gets one attempt at a time, until one succeeds, as a volunteer that was rested already did. Over eight seeds:

| stalls of 3 s | drawn evenly | **and one at a time** |
| --- | --- | --- |
| 2 pipelines | 0.57 to 0.60 | 0.66 to 0.67 |
| 5, with two hostile on each side | 0.68 to 0.75 | 0.90 to 0.97 |
| 40, likewise | 0.46 to 0.72 | 0.79 to 1.01 |

## Frozen is not slow

Simulating every scenario then showed an older fault. A volunteer that was frozen for 4 s had kept an audit waiting, so for the next 30 s it was paused whenever room was short.
We tried three cures, in four runs each:

| | least share in `awkward/far` | failed in `awkward/paused-neighbours` | failed in `slow/openings` |
| --- | --- | --- | --- |
| as it was | 0 to 0.08 | 3,259 to 5,461 | 0 |
| pause nobody | 0.84 to 0.93 | 0 to 480 | 5,418 to 6,418 |
| one pause for each late opening | 0.84 to 0.92 | 490 to 2,157 | 0, with a p99 up to 1.2 s |
| **forget it when the volunteer is back in reach** | 0.84 to 0.93 | 0 to 480 | 0 |

It has to have been out of reach for 2 s, or dialling again would be a way out of every pause.

## One late opening, one pause

An independent record of an overloaded pool found an honest volunteer with 0.41 of its due: it got next to nothing for 35 s after the overload. One late opening marked it for 30 s, any shortage of
room in that time renewed its pause, and with no work it could not clear itself. A pause now uses the mark up. We read that cause from the code, and a test in `dispatch` shows it; which run meets it is luck.
