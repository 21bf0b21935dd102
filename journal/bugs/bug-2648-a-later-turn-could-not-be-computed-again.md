# Bug 2648: a later turn could not be computed again

**Found by** an independent test of the fix of 2643.

**How it showed.** Two stock coarse volunteers lost power in a chat's second turn, and came back unchanged. Both were published as `stopped`, and the right answer was tainted. On SmolLM2 it took one cut.

**Cause.** The self-check replaced a whole step if one of its rows drifted. A lost hop is computed again in other steps than its earlier turns had, so other rows were replaced.

**Fix.** It replaces only the rows that drift. Sending the steps' ends would not have done: a later turn can cut a step short, and the rows that had it replaced are then gone.

**Test.** `which_rows_are_replaced_does_not_depend_on_the_steps` in `crates/engine/tests/language/exact.rs`.

**Cost.** A prompt keeps more of its kernel's rows, each within 0.25 of the bound. In `q8`, 0 of 202 answers moved on each model. The furthest was 0.04 nats off on Gemma 3 and 0.06 on SmolLM2, where 0.02 had been measured before.

**What is left.** A step on which the backend fails is still replaced whole.
