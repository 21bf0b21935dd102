# Bug 2004: two backups at once spoilt the confirmed file

**Found by** an independent test of known bugs.

**How it showed.** One `backup` stalled in its download, and a second confirmed the file. The first then wrote into that file, which `restore` refused.

**Cause.** Both opened one `.partial` with no lock, so they shared an inode through the rename.

**Fix.** `disk::Replacement` holds the lock that `disk::replace` already took, from before the earlier backup is read until the rename. A name of its own for each command was the other choice, but the slower one could then put an older backup over a newer, and a killed one would leave secrets behind.

**Tests.** `test_a_backup_waits_for_another_of_the_same_file` in `tests/test_backups.py`.

**Cost.** A `backup` waits for as long as another of that file is stopped. A file system with no locks gets no protection.
