# Bug 2646: a drawn hit that could not be confirmed started no term

**Found by** an independent test of the fix of K65.

**How it showed.** With one auditor, and a gateway whose model's disk hung, a cheater that altered every answer was still in no quarantine after 80 s.

**Cause.** Such a hit was reported as silence. But its attempt turns `unverified` while the read hangs, and that excuses silence. The fix's test had asked for a full check, which has no such excuse.

**Fix.** Findings name those hits apart, and nothing excuses them.

**Test.** `test_a_drawn_hit_that_cannot_be_confirmed_starts_a_term_too` in `tests/test_hung_disks.py`.

**Cost.** None.

**A damaged file,** unlike a hung one, starts no term. The gateway is then unready and its answers are `unverified`, which promise 2 does not count. So no test is expected to fail.
