# Bug 843: choices that took turns each waited for a dead stage

**How it showed.** Found by an independent tester. With `n=16` and a stage's only volunteer dead, a stream had neither a token nor an error for 61 s, where 24 are promised.

**Cause.** Sessions went on beginning after one had failed, though that fails the whole answer. Each round waited for a route anew.

**Fix.** None begins after a failure. A canary's failure fails its user's request too, so this tells volunteers nothing of the coin.

**Test.** `test_choices_that_take_turns_do_not_each_wait_for_a_dead_stage` in `tests/test_choices.py`.

**Cost.** None.

**Checked independently.** A paused stage and an unstreamed request each failed at 24.0 s. A failover and a restart gave the undisturbed text.
