# Bug 691: a small auditor limited every user even while it was away

**How it showed.** By an independent check of the fix of [bug 631](bug-631-the-rest-of-the-audits-memory.md). An auditor said that it had no memory to spare, and was then killed.
Each user still had only one answer unsettled at a time, though the other auditor had room. Replacing a thief's key would not have ended that either.

**Cause.** A gateway went by each auditor's last word, however old.

**Fix.** Only auditors that are ready count.

**Test.** `test_a_small_auditor_that_is_away_limits_nobody` in `tests/test_audit_memory.py`.

**Cost.** A small auditor that has just come back can be given audits that were drawn under the others' limit. It takes those in turn.

**Checked independently.** Pausing the small auditor lifted the limit, and resuming it brought that back. While it came and went, all 1,592 answers were right and `audited`.
