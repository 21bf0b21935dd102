# Bug 901: `restore`, run as root, left a ledger that the verifier could not open

**How it showed.** Found by an independent tester.

**Cause.** The ledger is for its owner alone, and that was root.

**Fix.** What root makes goes to the owner of the data directory, or of the nearest folder above it that was there. If that is root too, nothing changes.

**Test.** `test_what_root_restores_belongs_to_the_folders_owner` in `tests/test_restore.py` fails without the fix. It runs only as root.

**Checked independently.** With a relative path, with a link, and after a failed restore, every file went to the folder's owner.
