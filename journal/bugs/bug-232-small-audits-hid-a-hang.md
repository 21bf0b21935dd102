# 232. Small audits hid an auditor's hang

**Seen.** An auditor's threads hung, and its large audits were not given up in 90 s. Nothing settles behind those.

**Cause.** [Any reply](bug-120-hung-auditor.md) counted as a sign of life. The stand-in's small audits need no thread, and went on.

**Fix.** For each audit, only replies count to the calls that may be ahead of it: those made before its own deadline had passed once. So an overloaded auditor is still waited for.
A call that waits in a user's share hid a hang too, for half an hour, if the auditor had no other. Beside it now goes a probe every 15 s, which needs a thread and has a due audit's deadline.

**Tests.** `test_audits_that_hang_are_given_up_though_small_ones_go_on` and `test_a_hang_is_seen_though_the_auditor_has_only_a_long_session`.

**Cost.** None. Such a hang takes twice as long to be seen as a whole one.
