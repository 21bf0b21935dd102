# Bug 2701: on the stand-in, one pause cost a far volunteer its share

**Found by** an independent test of routing. 862ecad8 has it too.

**How it showed.** One of a stage's two volunteers is 150 ms away and the other 5 ms. It served 23% to 46% of its stage. After a pause of 1 s it served none of some 4,700 answers, in 4 of 4 runs. From 190 ms on it needed no pause.

**Cause.** While it is out, timeouts are learnt from the near ones alone, and fall to 250 ms. Each trial through it is then late and renews its penalty, and an attempt that is given up teaches nothing. Its answer to the trace came too late as well.

**Fix.** A step, and its trace, have twice the longest round trip on their route. On real processes it now serves half of its stage after the pause, at 150 ms and at 220 ms.

**Test.** `a_far_volunteer_of_the_stand_in_has_its_share_back_after_a_pause` in `crates/lab/tests/simulate.rs`.

**Cost.** A step that is lost on such a route is tried elsewhere after up to 0.5 s, and not 0.25 s.

**What is left.** One whose route takes over 0.5 s, and four times the pool's quickest, is still probed each time, and loses its share: `known_issue_2701_…`. A volunteer can hold its pongs back. If those put off probes too, it would have back what [bug 61](bug-61-volunteers.md) took from it.
