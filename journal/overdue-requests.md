# Requests that never had a turn

**The problem** (bug 3542). With a whole pool of the stand-in on one core and 2,000 requests a second, thousands heard nothing for 30 s.

**The cause.** Nearly all were the 30 busiest of 5,700 users'. The gateway had read their heads, and they stood in the lane that gives each user equal time.
That lane has a small part of a gateway that had a tenth of the core, and each round of it served every light user. A request is only refused when it has its turn, so those were never refused.

**The change.** A request that has had no turn in 10 s moves to a lane of its own, and is refused there. A connection can have only one such in 10 s, which bounds what a flood gains by it.
A larger slice for all late requests was the other way. It was not built: refusals would take the time of answers from an overload's first seconds on.

This is the scenario of the lab's `an_overloaded_pool_refuses_…`, with its users on the pool's core, on a busy machine. A user who is refused tries the other gateway, and gives up 30 s after it began.

| | runs | no word from any gateway | gave up at the second | fewest answers in 3 s, from 3 to 15 s |
| --- | --- | --- | --- | --- |
| one pool on the core, 7847f772 | 2 | 2,496 in the one that was counted | 1,108 in that one | 192 to 208 |
| with the change | 7 | 0 | 0 to 13 | 248 to 321 |
| two pools, 7847f772 | 2 | 5,458 and 5,689 | 1,517 and 1,852 | 0 and 18 |
| with the change | 4 | 1 to 4 | 4,284 to 5,253 | 17 to 49 |

With three pools on the core the users themselves sent their requests 25 to 44 s late, so those runs show nothing of the gateway.

## What is left

- A refusal can take over 10 s, and a user who tries two starved gateways waits for both.
- Look-ups of receipts are as slow as they were.
- **That test can still fail on a slow core,** for want of any answer in 3 s. The change acts only after 10 s, so we claim nothing from the last column.
  In one run with two pools, volunteers took a steady 0.46 to 0.56 s of the core in each 3 s, while 18, 201, 66 and 429 answers ended. So the work goes on, and ends by waves.
  Our guess is that the stand-in, which has no window of sessions, lets some 600 requests through the eight stages in step. That was not shown.
