# Bug 2215: `backup` replaced a good backup with one of another ledger

**Found by** an independent test of the operator's tools.

**How it showed.** With no verdict yet, all verifiers lost their disks and founded a new ledger. The daily `backup` then replaced the only copy of the roster and the open cases. So did that of a trial pool.

**Cause.** Only the chains of verdicts were compared, and an empty one begins every other.

**Fix.** It also compares the root, the date of the first enrolment, the last entry and the leaders of the two logs. The last entry alone was tried first; a new ledger passes that after a few elections.

**Tests.** `test_a_backup_replaces_neither_…` and `test_a_ledger_that_was_founded_anew_…` in `tests/test_backups.py`.

**Cost.** After a restore from an older backup, a newer file raises the alarm until it is moved away.
