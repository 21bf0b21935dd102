# K38: nothing watched the proofs' assumptions

**Who found it.** The author of the proofs.

**Cause.** The rate of flipped bits, a case's hops and the share of erased draws are facts about the world, so no rule can enforce them. But an operator could not even see them.

**Partial fix.** Three metrics and their alerts: `StrayHits`, `DilutedCase` and `AuditsWrittenOff`. The last does not count what a gateway loses in its own crash, and nothing can see the hops of A8.

**Tests.** `the_operator_can_see_a_case_that_is_diluted_and_a_hit_that_led_to_nothing` in `crates/judge`, and the alerts' test in `tests/test_operating.py`.
