# Bug 622: the test of bug 460 failed now and then

**How it showed.** On busy cores, requests after the first canary took 1.14, 1.20, 1.25 and 1.63 times as long as those before it. The limit is 1.25.

**Cause.** The test took the pace to be at its slowest after 5 s beside twenty busy processes. But a short probe often runs undisturbed, and the mean of the probes takes some 16 s to rise. So the pace drifts, canary or not.

**Fix.** Two gateways share a core with five busy processes, as many as first showed the bug. One has sent a canary and one never does, and they are timed at the same moments.
The limit is still 1.25, and has to be met in one of fifteen rounds. Bug 460's step lasts, so 9d2a8b1 meets it in none.
A small or passing step would get by. `neither_the_number_of_displaced_answers_nor_their_time_moves_the_pace` in `gateway/reference.rs` holds those, in virtual time and exactly.

**Checked independently.** The two tests were less strict than the old one: the one in virtual time ran no step of the model, and looked only once.
`no_step_of_a_displaced_answer_on_a_busy_machine_…` in `gateway/reference.rs` now compares the clock and the margin after every step, exactly.
The test on real processes cannot be made stricter without failing now and then: in 44 rounds on busy cores its ratio was 0.60 to 1.32.
