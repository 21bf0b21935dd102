# 3221: an overloaded drill with moved turns reported replayed canaries

**How it showed.** Six turns, three gateways, 30 requests a second and 30% of canaries, on cores that two other drills shared. It had 9,445 attempts for 9,100 requests, and was ruled broken for replays. Its taps were not kept.

**The wrong guess** was that moving a conversation's coin or caches between gateways (7483c0d2, 5b2e8743) sends a made-up turn twice.

**Reproduced** at the fifth try. Pausing or killing one volunteer at a time gave too few retries, and so did a single core. What did it was to pause all of the first stage for 1.5 s in every 4, with 25 requests a second and 60% of canaries: 3,740 attempts for 3,062 requests.

**The gateways were right.** In those taps 15.6% of canaries' turns came more than once, and 14.9% of users'. Once the turns were told apart, none of a canary's came from two gateways, and no two added the same rows. The scorer had four faults.

| fault | effect | fix |
| --- | --- | --- |
| A later stage's tap, if it was read after the first's, cut a turn's rows back to those that it took over. | 40 to 47% of such turns were never compared, and the next whole turn was matched with an older one. | Only the first stage's tap has rows. |
| A whole prompt that broke off in its conversation's old rows passed for a retry of the turn before, which another gateway had sent. | 53 canaries' turns seemed to come from two gateways, and 41 of users'. | It belongs to the turn in which its own gateway took those rows as far as a token, within the time for retries. With no such turn it counts as before. |
| Canaries' retries were held to those of inputs that users sent once. All long turns of a conversation have one input, and they need most retries. | The yardstick was 3.8%. | Users' later turns count too, unless the same rows were answered twice. |
| A stalled volunteer began an attempt 3 ms after its retry, and the two passed for turns that add the same rows. | Seen once, for a user's turn. One such canary would break the promise. | Attempts are linked in the order of their tickets. |

With all four, the five drills' taps show no replay. Which of them the first run met cannot be known.

**Tests.** One for each, in `tap.rs`, `turns.rs` and `replays.rs` of `crates/lab/src/redteam/`. The last three also have the true replay that is nearest to their case, which must still be found.
