# K70: rows that overflowed two stages later were never audited

**Found by** the author of the shadows.

**How it showed.** A first stage multiplied its output by ten million. The second, in `fp32`, passed that on, and the third, in `fp16`, declined it. Those two got the route penalty, and the cheater was never audited.

**Cause.** Only an input that was not finite was sent back for an audit. A stock volunteer signs no overflow, so the attempt just failed, with nothing signed for the gateway to audit.

**Fix.** A volunteer also sends back an input that it has to decline, if some value is half of the largest that its class stores, or more. The first fix knew only `fp16`, and an independent test did the same to `bf16` with 3.4 × 10³⁸. All earlier hops are then audited, and if one is a hit, nobody gets a penalty.
The gateway checks that size, since a stream's earlier tokens turn `unverified` when a stage drops out of its trail.

**Test.** `test_one_whose_rows_overflow_two_stages_later_is_flagged` in `tests/test_rows_beyond_f16.py`.

**Cost.** None. K70's other half, on queues, is not touched.

**Expected to fail.** `known_issue_k70_…` in `crates/volunteer/src/worker/only_steps.rs` shows the standing queue.
