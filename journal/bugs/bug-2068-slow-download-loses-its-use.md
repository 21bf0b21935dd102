# Bug 2068: a slow download lost its use of a link, and the program exited

**Found by** an independent test of the volunteer's program.

**How it showed.** The gateway restarted during a download, and gave the promised use to another machine. The download got 401, with 99 uses free.

**Cause.** Only the step of serving knew to ask for another use.

**Fix.** After a denied download [the loop](../one-loop-for-joining.md) asks for a place again, keeps its stage, and resumes. A denial is final only if it comes twice for one invitation. A machine that loses the last use while the relay keeps it out now hears so, and exits.

**Test.** `test_a_machine_whose_use_is_given_away_…` in `tests/test_setbacks.py`.

**Cost.** None.
