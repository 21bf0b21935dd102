# Bug 2247: "needs over 245 MiB" was said to a machine that had 246

**Found by** an independent test of the fix for bug 2070.

**How it showed.** With `--stages 3 --guard on`.

**Cause.** The message picked a run's largest stage by its plain need, and gave that one's guarded need. Another's was larger.

**Fix.** It names the least amount that passes the placer's own test of fit.

**Test.** `test_the_memory_that_a_link_names_…` in `tests/test_memory_caps.py`.

**Cost.** None.
