# Bug 1070: a second restore of one backup can drop waiting hits

**How it shows.** Found by an independent tester, in three runs of three. A cheater gets a new id after a restore, while one gateway is down. That gateway starts in a later outage, catches it, and starts first after a second restore. No verdict follows.

**Cause.** A gateway keeps one binding for each invitation, and takes a peer's only if it has none. It gives the ledger the old id, and its hits name the new one.

**Fix.** A batch says which key each of its ids stands for, so it no longer matters how many ids a volunteer has had. See [naming volunteers by key](../naming-by-key.md).

**Test.** `test_hits_that_waited_count_after_a_second_restore_of_one_backup` in `tests/test_restore.py`.
