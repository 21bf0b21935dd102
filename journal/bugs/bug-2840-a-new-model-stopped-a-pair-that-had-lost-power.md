# Bug 2840: a new model stopped a pair that had lost power

**Found by** an independent test of the operator's tools.

**How it showed.** Two stock coarse neighbours lost power in a stream. While their recheck waited, the model was changed, or `max_rows` was lowered below that session's length. They came back unchanged, and were published as `stopped`. The right answer turned `tainted`.

**Cause.** A volunteer computes a lost hop again with the present weights, and only up to the present `max_rows`. The pool took that for withholding. [2460](bug-2460-a-new-model-stopped-a-pair-that-was-away.md) had mended only hops that were kept.

**Fix.** A tensor that is lost from such an attempt stops nobody, and taints nothing. A hit in it still counts.

**Tests.** `test_the_pair_is_not_stopped` in `tests/test_outdated_rechecks.py`, with the hops lost; `hops_that_can_no_longer_be_computed_…` in `crates/dispatch/tests/gateway/power_cuts.rs`.

**A regression.** At first the gateway went by the newest edition. An independent test published a change whose model the nodes still lacked, and no pair that withheld was stopped meanwhile. It now goes by the edition that it runs: `test_a_pair_that_withholds_is_stopped_while_…`.

**Cost.** A pair that hid a tensor, and stayed away until the change, is not published either. Its answer stays `unverified`.

**What is left.** Nothing can clear the honest pair, so it serves its term, and its past answers turn `unverified` after ten minutes. A recheck that 20ced15e left waiting still stops a pair that has lost its hops, for a reason that was not traced.

## Since version 4

[Silence is no proof](../silence-is-no-proof.md). A recheck that an older release left waiting taints no right answer, and publishes no first stop, since the log has no word that nothing else explains its answer.
