# Bug 460: a step in the pace marks a canary

**How it showed.** The gateway of a tiny model was made to share its core with five busy processes. Real requests of 1,000 tokens took 0.5 to 0.8 s until the first canary, and every request after it 1.7 to 1.9 s.
Volunteers see the pace in the gaps between tokens, so the session during which it slows down is a canary, or runs beside one.

**Cause.** The fix of bug 62. Only a displaced answer measured the machine. The pace also followed the number of displaced answers, where that was above chance, so one user who kept 64 of them open slowed everybody 14-fold.

**Fix.** The pace no longer hears of displaced answers at all.

- Probes at fixed times measure the machine. They take all of the reference's threads, so no displaced answer runs beside one, and what one found counts only from the time of the next.
- Displaced answers beyond what the pace allows for are given less of the reference, each user's oldest first.
- Each user has a clock of its own, which holds its sessions to half of the threads. So one user makes others at most 1.5 times slower, whatever the coins did.

**Cost.** See [fixes.md](../what-the-fixes-cost.md). A sudden load is noticed after two or three probes, and a canary can be late meanwhile.

**What is left.** [Bug 532](bug-532-users-who-keep-displaced-answers.md). Auditors on the gateway's own machine are a load like any other, and canaries are always audited.

**Tests.** `neither_the_number_of_displaced_answers_nor_their_time_moves_the_pace` and `one_users_stuck_steps_leave_a_thread_for_another` in `gateway/reference.rs`, and the tests of `gateway/pace/mod.rs`.
`test_the_pace_is_the_same_with_and_without_a_canary_…` in `tests/test_canaries.py` does it on real processes.

**Checked independently.** By reading, and by taking the rules out under their tests. No way was found for a coin to move the pace. A probe could hold up others' canaries ([bug 621](bug-621-a-probe-behind-a-long-step.md)), and the test on real processes was unsound ([bug 622](bug-622-the-paces-test-raced-the-probes.md)).
