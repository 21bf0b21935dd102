# Bug 460: a step in the pace marks a canary

**How it showed.** The gateway of a tiny model was made to share its core with five busy processes. Real requests of 1,000 tokens took 0.5 to 0.8 s until the first canary, and every request after it 1.7 to 1.9 s.
Volunteers see the pace in the gaps between tokens, so the session during which it slows down is a canary, or runs beside one.

It was not only the first. In virtual time, with a session every 10 s and a reference that always took twice its best, each of 16 canaries slowed the pace, and no real session did.

**Cause.** The fix of bug 62. Only a displaced answer measures the machine, and a rise of the allowance faded with time, whether or not it was still needed. Where canaries are over four minutes apart, it had faded enough by the next.

**Fix, in part.** The allowance no longer fades below what the reference last needed, unless no session has come for ten minutes. In the same run only the first canary is marked.

**Cost.** After a busy spell the pace stays slow until the reference has worked for another quarter of a second, and only then begins to recover.

**What is left.** The first canary after the machine has slowed down is still marked, and so is the first on a busy machine after an idle time. If the load keeps changing and canaries are rare, that may be many of them. No AUC has been measured for it.
A cure has to time the reference whichever way the coin falls, which has not been tried. Catching cheaters does not rest on this.

**Tests.** `on_a_machine_that_stays_busy_only_the_first_of_rare_canaries_changes_it` in `gateway/pace.rs`. `test_the_pace_is_the_same_before_and_after_a_canary_…` in `tests/test_canaries.py` is expected to fail.
