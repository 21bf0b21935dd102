# Bug 583: a pool of an earlier commit got wrong advice, and then lost its answer book

**How it showed.** A pool of 9d2a8b1 was stopped, and started on the new programs. Each node said that its key file lacks a line, and to copy it again, which could not help.
With a third line, as `rotate` would write it, they started. The gateway then gave up its answer book as damaged, and the verifiers wrote to ledgers that they could not read.

**Cause.** Version 1 has not been released, and its formats changed under the same number. The changelog says that such pools cannot be upgraded, but nothing refused their folders.

**Fix.** A folder's mark is now `format-N`. One with the earlier `version-1` is refused untouched, with the reason and what to do. A key file of two lines works; its copies then end with its key.

**Test.** `test_a_key_file_of_two_lines_will_do_…` in `tests/test_outage.py`.

**Cost.** Such a pool stays on its old program, or is made anew. So do its volunteers' folders.

**Checked independently,** by reading and by running its test. Nothing was found.
