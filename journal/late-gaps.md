# Late gaps: the lines, or the lab's processors?

**The problem.** Under load only [15% of requests](uplinks.md#figures) in `scenarios/home-chat.toml` kept their gaps on time, where 99% is the goal. But its 45 processes shared four cores, so the lab might have been to blame.

## Slowing time

Doubling every delay and halving every speed and the rate leaves the lines just as full, and gives the processors twice the time.
*Loaded* is the scenario with `rate = 5` and `duration_s = 120`. *Slowed* has 2.5 and 240, `link_delay_ms = [10, 40]` and `uplink_mbit = [10, 70]`.
The slowed run filled the narrowest stage's uplinks to 70% in its busiest minute, and to 59% in its busiest four.

One run each, on four cores of a busy machine, before the changes below. All 407 answers were right, and nothing was replayed.

| | gaps on time | gap p50 and p99, ms | lines alone | first token p50, ms | lines alone | `on_time_share` | `wire_bytes_per_row` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| loaded | 0.18 | 255, 359 | 208 | 1,472 | 803 | 0.14 | 9,369 |
| slowed | **0.993** | 442, 539 | 415 | 3,038 | 1,616 | 0.42 | 9,300 |

- **So late gaps come of processor time, and not of tokens behind prompts on a line,** which was our guess. Slowing also halves the weight of the lab's late timers and of the pool's own fixed delays. It is no proof for a pool at full speed.
- **The first token's wait is the lines' own.** It is 1.8 or 1.9 times what they alone take in both runs. Idle it was 1.16 times, so the load makes it about 1.6 times as long, where 1.5 is the goal. Prompts share a line with each other and with all tokens.
  With fair sharing at 70%, a line's part of the mean wait grows 3.3 times [calculated], so favouring young prompts already gains much.
- The slowed `on_time_share` still allows 2 s for a first token. 61% came within the 4 s that correspond to that.

## Every byte of a row

At a width of 8,192, as the mean of eight hops [calculated]. The goal is 9,216.

| | a token's step | each row in a chunk of 16 |
| --- | --- | --- |
| values and scales | 8,704 | 8,704 |
| TCP and IP | 364 | 315 |
| TLS, and the heads of frame and tensor | 39 | 26 |
| the ticket, and the later stages' MACs | 142 | 9 |
| 4.5 signed hops | 513 | 32 |
| in all | 9,762 | 9,086 |
| paths, if eight hops share each signature | 432 more | |

A third of the rows are tokens, which gives about 9,310. So the goal was missed, and a token's step would have had to lose about 290 bytes. The whole ticket is half of that.

## What was changed

Where rows are wide and the line is the limit, a volunteer signs each hop by itself, so no path travels. The first stage also no longer holds a token back for company, since the line parts the batch again.
Both spend processor time to spare the line. Neither was timed apart, and no test holds them.
With both, the loaded run sent **9,315** bytes for a row, against 9,369, and all 407 answers were right. It had only two cores, so its `on_time_share` of 0.05 says nothing of them.

## Packed scales

A block's scale is a `bf16`, whose high byte changes once for each factor of four. So all those of a tensor nearly always lie within 16 of the lowest, and go as four bits each. Any other tensor goes as it is.
That takes 128 bytes off a row, and no hash, store or evidence changes. Two bits would do for the tiny model, but hardly for Gemma's huge channels. The rate is fixed, so what the lab counts for its padding is what a wide model would save.

## On cores of their own

The loaded scenario, with eight idle cores of an AVX2 EPYC for each run. A version's three runs stood side by side, so the two did not take turns. All 407 answers of each were right.

| | gaps on time | `on_time_share` | first token p50, ms | lines alone | `wire_bytes_per_row` |
| --- | --- | --- | --- | --- | --- |
| c8121b9f | 0.998, 1, 0.990 | 0.60, 0.60, 0.60 | 1,712, 1,650, 1,697 | 808, 806, 796 | 9,308, 9,317, 9,317 |
| packed scales | 0.995, 0.998, 0.990 | 0.64, 0.65, 0.61 | 1,617, 1,636, 1,708 | 828, 765, 837 | **9,204, 9,213, 9,196** |
| the same, on 32 cores | 0.993 | 0.61 | 1,608 | 798 | 9,205 |

**So gaps and bytes meet their goals, narrowly.** In six idle runs (`rate = 0.25`) the median first token took 1.10 to 1.25 times the lines' time, and 1.21 in the middle, where 1.2 is the goal.
One of those had 5 late answers among its 21, and 5 canaries. The lab holds a displaced answer against a route that it did not take, which probably explains them.

## The shortest prompt first

More cores did nothing for the first token. So one drill's prompts, routes and tokens were replayed in a model of the lines, in chunks of 8 rows, under several rules.

| rule [calculated] | p50, p90 and p99, s | median of each request's time over its idle time |
| --- | --- | --- |
| idle | 0.92, 1.82, 3.15 | 1 |
| first come, first served | 1.62, 3.21, 6.8 | 1.39 |
| equal shares | 1.42, 3.05, 6.6 | 1.42 |
| a share that falls with what was sent, as it was | 1.36, 3.32, 7.2 | 1.38 |
| a share by a power of the length; seven of them | 1.24 to 1.29, 3.1, 6.7 | 1.27 to 1.30 |
| eight shares for the one with least left | 1.32, 3.02, 6.3 | 1.30 |
| **eight shares for the shortest** | 1.23, 3.15, 6.7 | 1.27 |
| strictly the shortest | 1.12, 3.11, 7.5 | 1.20 |

The strict rule can stall a long prompt past its timeout, which would count against an honest volunteer. Eight to one is the ratio that ageing already reached, so that was built. The ticket now has the prompt's length.

| one loaded drill each, on four busy cores | first token p50 and p99, ms | lines alone | over the model's idle time | `wire_bytes_per_row` |
| --- | --- | --- | --- | --- |
| ageing | 1,586, 7,640 | 845 | 1.59 | 9,182 |
| the shortest, weighed when a chunk is queued | 1,402, 6,467 | 861 | 1.44 | 9,191 |
| **weighed when it is to leave** | 1,333, 7,447 | 795 | 1.39 | 9,204 |

The later runs also reused more turns, by chance: 31, 35 and 39% of prompt tokens. That may be a part of the gain.

The second row failed an old unit test: a long prompt's queued chunks kept their turns when a short one came. Choosing at the last moment mended that, and made the flows' histories needless.
What was lost is that the second shortest now ranks with the longest, where ageing favoured every newcomer.

Two more drills of that last rule were short of processor time: one beside a test suite, and one while the host took about half of it. Under 1% kept their gaps on time, median first tokens took 2,525 and 1,907 ms, and two requests of the first got no answer.

## Not built

- **An entropy code for the values,** which are bell-shaped. We estimate up to 300 bytes of every row. The lab only counts its padding, so it could not measure this.
- **Each signed hop straight to the gateway** saves about 200 bytes of a token's step, for eight times the messages.
