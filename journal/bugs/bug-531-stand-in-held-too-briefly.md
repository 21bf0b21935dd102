# Bug 531: on busy cores, the stand-in's displaced answers came later than real ones

**How it showed.** Beside a build on the same four cores, `test_the_stand_ins_user_waits_as_long_…` in `tests/test_canaries.py` failed: the fastest displaced answers of 256 rows took 38 ms, and real ones 30 ms. A user who waits for each answer then asks again later after a canary.

**Cause.** Every answer was held back for twice the reference's time on an idle core, and it took about three times that.

**Fix.** Three times. The hold does not follow the load as the pace does, because an attempt stays open meanwhile, and a long hold could cost it its audit. On a still busier gateway the difference comes back.

**Cost.** About 6 ms more for 256 rows.

**Checked independently.** The test's measure was taken eleven times, with up to ten busy processes and a build on the same cores. Displaced answers took 0.93 to 1.06 times as long as real ones, where 1.2 is allowed.

**Still open.** With the gateway alone on a busy core, the fastest displaced answers took 59 ms, and real ones 34 ms. That is against promise C8, though no classifier was tried on it.
`test_the_stand_ins_user_waits_as_long_for_either_…` shows it, and is expected to fail.
It still fails now that a displaced answer is computed while its canary is out.

**A second sign on busy cores.** Beside a compiler, `short-faults.toml` gave an AUC of 0.61. Only a canary woke a thread before it left, so now every request does.
That this was the cause is a guess: the drill has since run only on idle cores, where it gave 0.497. The hold is as it was.
