# Bug 2620: after an upgrade, a restore turned earlier `tainted` answers `unverified`

**Found by** an independent test of upgrades.

**How it showed.** Answers of format 2 were tainted by a verdict on a later volunteer. After the upgrade and the restore of an older backup, 9 to 12 of 20 read `unverified`.

**Cause.** Formats 1 and 2 kept later volunteers in no outbox once they were committed. Only the index had them, and only a list read it.

**Fix.** A gateway's first start puts all later volunteers of its index in its outbox, and then leaves a mark.

**Test.** `test_its_backup_is_restored_with_every_verdict_and_taint` in `tests/test_upgrade_cells.py`, which now asks for every route.

**Cost.** One read of the whole index.
