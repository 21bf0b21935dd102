# Bug 2057: a rescue took the last machine out of a healthy stage

**Found by** an independent test of the volunteer's program.

**How it showed.** Two stages lost everybody at once, and the stages went from [2, 2, 0, 0] to [2, 0, 1, 1].

**Cause.** A machine that had been sent away counted twice: for its new stage, and under its old name, which was still online, as a stranger in the old one.

**Fix.** `Placer::layout` counts a machine for one stage only. A move is also called off if the stage that it leaves has lost everybody else since it was planned.

**Test.** `two_rescues_at_once_…` and `a_move_is_called_off_if_the_machine_…` in `crates/dispatch/tests/placer.rs`.

**Cost.** A plan looks up each machine once for each stage.
