# Bug 12: a flipped bit raised a label

**How it showed.** One bit on disk turned `unverified` into `audited`.

**Cause.** The book had no checksums. It had since moved to redb, which checks its pages only as it opens the file.

**Fix.** Every record has a checksum, and a row's covers its key. A file with one that fails is set aside, and counts as a lost disk.

**Test.** `no_flipped_bit_of_a_row_raises_its_label` in `crates/node/src/gateway/answers/tests.rs`.
The case `node_corrupt_book_raises_a_label` looks for files that are gone. `test_a_flipped_bit_in_each_answers_state_…` in `tests/test_old_and_flipped_disks.py` is its copy, which finds each state in the new file.

**Cost.** Some 25 bytes more for each answer.

**Checked independently.** With the checksum ignored, the test fails.
