# Bug 2074: a second Ctrl-C waited for a hung gateway

**Found by** an independent test of the volunteer's program.

**How it showed.** A machine that had joined by a link took 6 s to stop.

**Cause.** The program's end waited 10 s for every blocking thread, for the sake of the one that moves hops to disk. One was asking the gateway for its place.

**Fix.** Only the hops get 10 s. Other threads get 0.2 s, and neighbours 0.5 s to confirm the end of their links.

**Test.** `test_a_second_ctrl_c_…` in `tests/test_setbacks.py`.

**Cost.** None.
