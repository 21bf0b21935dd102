# Bug 1070: a second restore of one backup can drop waiting hits (open)

**How it shows.** Found by an independent tester, in three runs of three. A cheater gets a new id after a restore, while one gateway is down. That gateway starts in a later outage, catches it, and starts first after a second restore. No verdict follows.

**Cause.** A gateway keeps one binding for each invitation, and takes a peer's only if it has none. It gives the ledger the old id, and its hits name the new one.

**Why it is open.** The fix of [bug 1050](bug-1050-a-peers-bindings-were-not-kept.md) leaves it, and no other was tried. A gateway could keep both bindings, and give both back.

**Test.** `test_hits_that_waited_count_after_a_second_restore_of_one_backup` in `tests/test_restore.py` is expected to fail.
