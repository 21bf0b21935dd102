# A conversation's cache, from any gateway

**The problem.** Only the gateway that served a turn knew of its parked caches. Behind a plain balancer with 12 gateways, 10% of prompt tokens were reused where 68% could be. Three more limits showed by reading:
one token could park 32 conversations, a gateway about 110 of real size, and from six gateways on each one's share of the 5 unsettled turns was 0.

## Options

Only the last was built.

| option | why not, or why |
| --- | --- |
| Hand each request to a gateway that is picked by its user | An application with one token puts all its traffic on one gateway. |
| Pick that gateway by the conversation's first tokens | Eleven streams in twelve would depend on two gateways. When the second dies, the first cannot finish the answer, since the receipt and the draws are the other's. Limits, usage and hang-ups would need a second path. |
| A directory of conversations, at a gateway picked by hash | Every first turn would wait a round trip to learn that it is one. |
| **Tell all gateways a hash of each prompt, and move the parked turn** | Chosen. No request leaves its gateway, so a dead one costs its conversations a replay and nothing else. |

The price is the last stage's output, which goes from gateway to gateway with each move: 9 MB for 1,000 tokens at a 70B's width [calculated]. The new gateway needs it only to go on with the running hash,
so a hash whose state could be sent would make that a few hundred bytes. That tensor is also what limits how many turns a gateway parks. Each gateway hears some 20 bytes for every request of its [cell](cells.md).

**Unsettled turns.** Promise 2 allows 5 for each volunteer, over all gateways. More would raise every pool's draw. Fixed places at five gateways fail, since a route's eight volunteers would seldom have one in common.
So each gateway keeps its even share, and the leader deals out what does not divide, in the reports that it gets anyway. A new leader gives no leave until every live gateway has told it what it has.

## Figures

`tests/test_moved_turns.py`: 12 gateways, the tiny model, 96 conversations of four turns under one token, each turn at a gateway drawn at random. One run each.

| | share of prompt tokens reused |
| --- | --- |
| the most possible | 0.630 |
| without canaries | 0.630 |
| with 2% of canaries, whose users are told of no reuse | 0.610 |

In `crates/dispatch`, 2, 4, 6 and 12 gateways together hand on exactly 5 unsettled turns through a volunteer.

## What we got wrong

- A canary's turn moved to a gateway that sends no canaries, which then sent the user's real tokens on its caches. That failed and was replayed. A test that counts attempts showed it. Turns now move only between gateways with the same share.
- A quarter of the memory for one user looked fair, but wasted the rest when one token had all the traffic. Now whoever has most gives way, and only when the room is full.

## What is left

A cache's age is still limited to each gateway's share of 1,024 hops. With even traffic that is the whole 1,024, or half an hour of real-sized chat at the target. If one of 12 gateways has all the traffic, it is 85 hops.

## A test that took a new answer for the moved one

The test that a taint follows a moved turn failed 5 times in 36 on a busy machine. Our first guess, a canary, was wrong.
If the taint came while the later turn was being made, that answer was made again on new caches, and was rightly `audited`. But it still tells of its first try's `cached_tokens`, by which the test knew a moved turn.
The test now counts how often the stage computed that prompt. In 40 runs it was twice in 7 tries, and all 40 answers that stood on the moved caches were tainted.
