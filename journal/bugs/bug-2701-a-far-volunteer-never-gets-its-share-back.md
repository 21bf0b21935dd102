# Bug 2701: on the stand-in, one pause costs a far volunteer its share

**Found by** an independent test of routing. **Open, and not tried.** 862ecad8 has it too.

**How it showed.** One of a stage's two volunteers is 150 ms away and the other 5 ms. It served 23% to 46% of its stage. After a pause of 1 s it served none of some 4,700 answers, in 4 of 4 runs. From 190 ms on it needs no pause, and at 90 ms it recovers.

**Cause, by reading.** While it is out, timeouts are learnt from the near ones alone, and fall to 250 ms. Each trial through it is then late and renews its penalty, and an attempt that is given up teaches nothing.
