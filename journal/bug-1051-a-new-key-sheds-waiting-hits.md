# Bug 1051: after a restore, a cheater with a new key can shed its waiting hits (open)

**How it shows.** Found by an independent tester. A cheater joins after the backup, while one gateway is down, and is caught at another in the outage. After the restore the first gateway starts first, and the cheater joins there with its invitation and a new key. No verdict follows.

**Cause.** The invitation is now bound to the new key, so the ledger refuses the lost binding, and drops the old key's hits.

**Why it is open.** Both fixes of [bug 864](bug-864-a-restore-lost-newcomers-and-their-hits.md) leave it, and no third was tried. The ledger could let the older binding win, and put the newer key out.

**Test.** `test_hits_that_waited_count_though_the_cheater_is_back_first_with_a_new_key` in `tests/test_restore.py` is expected to fail.
