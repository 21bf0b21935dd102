# Bug 2705: a list is falsely complete after the restore of an empty backup

**Found by** an independent test of restores. **Open, and not tried.** 862ecad8 has it too.

**How it showed.** A backup from before the first volunteer joined was restored, and the gateways had lost their disks too. Lists said `complete: true`, and had none of over 30 answers whose receipts read `tainted` (3 of 3 runs).

**Cause.** `founded_ms` is the time of the first enrolment. The first volunteer to come back sets it anew, so the loss seems to be from before any answer.

**A fix might be** for a restore to set it to 0 where the backup has none. `backup` also tells pools apart by it.
