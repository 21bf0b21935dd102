# Bug 2231: an old key file went unchecked once its data folder was lost

**Found by** an independent test of the fix of bug 2010.

**How it showed.** With a flipped bit and an empty folder, the gateway served, and receipts got 404.

**Cause.** The checksum of such a file was noted only in the data folder.

**Fix.** It is noted beside the key too.

**Tests.** `test_so_is_one_in_a_file_from_before_there_were_checksums` in `tests/test_key_files.py`.

**Cost.** One empty file. A key file that is damaged on its way to a new machine still passes, until `rotate --routine` gives it a checksum.
