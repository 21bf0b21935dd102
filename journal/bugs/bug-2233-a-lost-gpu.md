# 2233. A lost GPU gave wrong results, or failed for ever

**Found by** an independent reading of CUDA's and Vulkan's manuals. Both halves were then shown with devices that fail on purpose, and neither on a real card.

**Seen.** With a Vulkan driver that signals its fence and does no work, as a lost device may, a step's input came back as its result. The guard's two copies would agree on that. And a node whose device reported its loss stayed up, and failed every step.

**Cause.** The fence was taken for proof, and a loss for a passing failure.

**Fix.** Each submission ends by setting a word that the host has cleared. If that is still clear, or the driver reports an error that lasts, the error is `Lost`, and the node says why and starts afresh, at most once in 10 s, unless it was told to stop.

**Tests.** `a_device_that_signals_its_fence_and_does_no_work_is_lost` in `crates/exact-vulkan/src/tests.rs`, and `a_lost_device_stops_the_node` in `crates/batching/tests/engine.rs`. On a real process: `test_a_volunteer_whose_card_is_reset_serves_again_unaided`.
