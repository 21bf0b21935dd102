# Fewer bytes, and sharing home uplinks

## The problem

[The lab's homes](real-homes.md) showed that `scenarios/home-chat.toml` collapsed: 18 of 407 requests were answered, and a hop sent 34,028 bytes for a row. And `--upload-kbit 500` sent 6,098. That cap was kept only by
declining new sessions, so one long prompt broke it, and the volunteer then declined everything until the debt was paid.

## What is hashed

**Rows, not ids.** Ids are only how stage 1's input travels. Hashing them would have put the embedding into evidence, and given short canaries, whose first row is no token's, a kind of input of their own.
The plan was to send rows for every prompt of three tokens or fewer. But only the first row is ever mixed, and a later turn carries it into a long prompt. So the first row of *every* session is spelled out, for 9 KB an attempt.

**One meaning for any bytes.** Giving a stage the bytes as they came would have let a neighbour frame it. Evidence goes by way of floats, where a block that no stage makes is rounded again. So odd blocks take that
same way on a volunteer too. A test covers all 65,536 scales.

## What a row can cost

| at a width of 8,192 [calculated] | bytes |
| --- | --- |
| values and scales | 8,704 |
| with TLS, TCP and IP | 9,090 |
| left of 9 KiB | 126 |
| signed hops, 113 each, and 4.5 on average | 508 |
| the ticket and its MACs, without the route | about 140 |

So a step of one row takes about 9,800 bytes, and **cannot meet 9 KiB** while the gateway checks a signature for each hop at each step: one hash and signature take 96 of the 126, before any ticket.
Leaving the route and the old rewinds out of later tickets saved about 450. Not built: sending each signed hop straight to the gateway saves about 200 more, for eight messages a token at the gateway in place of one.
One signature for a batch would add a Merkle path to every hop.

## Sharing a line

| | chosen | not chosen, and why |
| --- | --- | --- |
| Tokens first | Chunks are cut into pieces of 2 ms, and let out at the line's speed. | Priority between whole chunks: one of 8 rows takes 26 ms at 22 Mbit/s, a token can trail it through all eight stages, and a gap has 62 ms to spare. Priority without pacing: the queue is then in the router. |
| The speed | Measured by the volunteer. | Asking the owner: few would say. The gateway sees only whole routes. |
| The cap | The same pacer. Pings and openings pass it, and later work pays for them at a quarter of its speed. | Pacing openings makes them look withheld. Paying all at once is the old standstill. |
| Booking | Rows that are out and not back. | A clock for each uplink would not notice other gateways, or an overstated speed. |
| Between prompts | Fair queueing, in which a flow's weight falls as it sends. | Strictly the youngest first stalls a long prompt for longer than its hedge. The shortest first needs the prompt's length in the ticket. |

**The roofline.** The stages' uplinks carry 5,316, 3,063, 3,960, 5,842, 3,310, 4,777, 5,943 and 4,632 rows a second. The lines alone take 208 ms for a gap at the median, so 270 is on time. The lab's timers use 22 of the 62 between.
With later turns reused, the scenario as committed fills the narrowest stage to about 25%, and to 59% in its busiest half minute, and not to the 70% that it was made for.

## Figures

Drills of `home-chat.toml`, one run each, with all 45 processes on four cores of a busy machine. A compiler or other tests shared those cores for much of every run but the last two, and the gaps show it.
All were made before routes compared uplinks by ratios.

| | `rate` | answered | `on_time_share` | gaps on time | first token p50 and p99, ms | lines alone | gap p50, ms | lines alone | `wire_bytes_per_row` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| before | 2 | 18 of 407 | 0 | 0 | failed | 1,249 | 316 | 234 | 34,028 |
| int8, the pacer, bookings, chunks of 16 | 2 | 400 | 0.02 | 0.04 | 2,105, failed | 836 | 271 | 208 | 9,375 |
| and fair queueing, chunks by the prompt, long prompts off slow lines, the head's wait, and displaced answers at auditors | 2 | 407 | **0.08** | 0.12 | 1,485, 8,284 | 861 | 268 | 215 | **9,369** |
| the same | 0.25 | 21 of 21 | 0.05 | 0.05 | 889, 4,111 | 659 | 263 | 208 | 9,279 |
| the same, with no compiler | 0.25 | 21 | 0.90 | 0.90 | 750, 2,052 | 649 | 234 | 208 | 9,278 |
| the same requests within 120 s, with no compiler | 5 | 407 | 0.13 | 0.15 | 1,712, 7,417 | 836 | 259 | 216 | 9,323 |

The third row's changes were not timed apart. No answer was wrong, and nothing was replayed, against 459 replays before.

- **Idle, the first token takes 1.16 times what the lines do,** or 1.23 as the median of each request's own ratio. The two late answers were displaced by canaries, so they are held against a route that they did not take.
- **Under load it takes twice as long as idle,** where 1.5 times was the goal, and at well under 70%.
- **Gaps under load are not settled.** With the compiler they were 60 ms over at the median. After it had ended they were 24 to 38 over, at up to 270 tokens a second, and still most of those requests had one late gap.
- **A row takes 153 bytes more than 9 KiB,** since a third of all rows travel alone.

Alone in its stage with `--upload-kbit 500`, a volunteer served eight prompts of 500 tokens at once, and stayed under the cap in every five seconds. Before, some of those got a 503.

## What we got wrong

- **We blamed the lines for late gaps.** Gaps were 58 ms over at any load. One stream's showed two values, 22 and 62: the gateway's head waited 40 ms for company whenever a second session was open. It now waits for at most eight of its own passes.
- **The fair queue's clock did not advance at first.** A new prompt then cut into a message that was in pieces. 159 of the first 200 requests failed. The unit test that shows it had been written and not run.
- **A real cap traps users who ask again at once.** Two of them both ended up behind the capped volunteer, while the other stood idle. 4 ms for each of two rows was nowhere near "busy", and a cost in milliseconds was nothing against a pipeline's
  turn. Busy now also means a quarter of a round trip, and the cost goes by ratios.

## Left

1. **70% load, on a quiet machine,** and three runs of each. A token costs the pool about 7 ms of processor time here, so four cores cannot drive it.
2. **Gateways do not see each other's prompts.** Volunteers could report their queues.
3. **Near routes.** All that a gateway could go by is round trips, and a volunteer can lengthen its own. Two accomplices could then both seem far, and be seated together. Places that the operator assigns, such as cells, would be safe.
4. **The simulator** has neither the pacer nor the bookings.
5. **Probes have met only the lab's lines.** TCP's slow start will make a fast and distant line seem slower than it is.
6. **Promise 5 with short chunks** has not been scored. Chunks depend on the route and the prompt's length alone, which a canary shares with the request that it displaces.
