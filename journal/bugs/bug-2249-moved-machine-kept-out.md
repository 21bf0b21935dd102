# Bug 2249: after a restore, a machine that had moved was kept out for a minute

**Found by** an independent test of restores.

**How it showed.** Its new stage lacked it until its old seat was freed for absence.

**Cause.** The backup had its old name serving, and a machine serves under one name at a time.

**Fix.** When a machine tells a gateway where it is, that reports any other name of its as gone, unless the name has a link there. If another gateway still has one, it enrols the name again.
It then enrols the present name. The first fix lacked that, and CI showed it: if the binding was back before the gateway saw the restore, the link stayed up, and its one refused enrolment was never repeated.

**Test.** `test_a_machine_that_has_moved_since_the_backup_is_soon_back` in `tests/test_admission.py`.

**Cost.** None.
