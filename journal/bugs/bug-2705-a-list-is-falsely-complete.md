# Bug 2705: a list was falsely complete after the restore of an empty backup

**Found by** an independent test of restores.

**How it showed.** A backup from before the first volunteer joined was restored, and the gateways had lost their disks too. Lists said `complete: true`, and had none of over 30 answers whose receipts read `tainted` (3 of 3 runs).

**Cause.** `founded_ms` is the time of the first enrolment. The first volunteer to come back set it anew, so the loss seemed to be from before any answer.

**Fix.** A restore sets it to 0 where the backup has none. `backup` does not tell ledgers apart by a 0, since their logs show a restore.

**Test.** `test_a_list_is_not_complete_after_the_restore_of_a_backup_from_before_any_volunteer` in `tests/test_lists.py`.

**Cost.** After such a restore lists are not complete for one retention window from a gateway's start, even if the pool had given no answer.
