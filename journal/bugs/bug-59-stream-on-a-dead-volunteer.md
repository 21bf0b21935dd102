# Bug 59: a stream waited on a dead volunteer

**How it showed.** A volunteer on QUIC was killed. 4 of 14 streams through it stood still for over 3 s.

**Cause.** Their steps were already past it. Each came back, won against the attempt that was to replace it, and sent its next step to the dead volunteer. Nothing told it again.

**Fix.** Such an attempt is closed after that token, if the volunteer is still out of reach and its stage has another.

**Test.** `a_step_that_was_past_a_lost_volunteer_is_the_last_on_its_route`, in `crates/dispatch/tests/gateway/sessions.rs`.

**Cost.** A replay, where a volunteer that was taken for gone passes a step on before it answers its ping.

**Checked independently.** Its case was run again and held: the longest gap was 0.28 s.
