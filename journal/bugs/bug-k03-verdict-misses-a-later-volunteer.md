# Bug K3: a verdict missed the answers that its volunteer had taken over

**Found by** the record of promises (seeds 5006, 5008, 5017). An independent test of old bugs showed that a stopped gateway is enough.

**How it showed.** A wrong answer through a flagged volunteer read `unverified`, with nobody flagged.

**Cause.** Only records with a taint were copied. Later volunteers stayed on their own gateway's disk.

**Fix.** They go to two carriers as taints do, in a room of their own, and outlive the key that signed them: see [the design](../bad-news-for-good.md).

**Tests.** `bad_news_is_on_three_disks_again_…` in `crates/trust/tests/outbox/keeping.rs`; the invariants `bad_news_is_copied` and `flags_taint`, which failed in 12 and 56 of 300 schedules without the fixes.

**Cost.** Two further writes for each record of moves, of which a gateway makes at most 50 a second.

**What is left.** If no other trusted node was in reach and the gateway's disk is lost, nothing tells a move to the cheater from a move to somebody honest. The answer then reads `unverified` with `"route_complete": false`, for good.

**No fix exists for that.** A stream has its receipt before it moves, so the id cannot name the later route. The volunteers know, but not for which answer, and a cheater would not say. To move only once a copy is safe would stop inference in an outage, against promise 4. To taint every such answer at any verdict would cry wolf. `an_answer_whose_moves_were_lost_…` in `crates/trust/tests/labels/alike.rs` plays both histories.
