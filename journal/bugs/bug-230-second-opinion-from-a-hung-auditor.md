# 230. A hit waited half an hour for a hung auditor

**Seen.** One of two auditors hung and answered pings. A cheater that altered every answer was not flagged in 90 s.

**Cause.** Each hit goes to a second auditor. That call had the deadline of a user's check, half an hour, and counted against no auditor. Meanwhile the hit tainted nothing and was on no disk.

**Fix.** It has the deadline of [a due audit](bug-120-hung-auditor.md). The gateway then recomputes the hit itself.

**Test.** `test_a_hit_waits_for_no_second_opinion_from_an_auditor_that_hangs`.

**Cost.** None.
