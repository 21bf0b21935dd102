# Bug 902: nodes on one machine raced on `pool.toml.partial`

**How it showed.** An independent tester suspected it. Four writers of one file then failed at once.

**Cause.** All wrote one temporary file. One could empty it just as another renamed it, which leaves a torn pool file, or find it gone. An older edition could also overwrite a later one.

**Fix.** A writer locks the temporary file, and sees that it still has that name. A node compares the editions again in its turn.

**Test.** `writers_that_share_a_file_neither_fail_nor_tear_it` in `crates/node/src/disk.rs` fails without the fix.

**Checked independently.** Six nodes shared one file through 25 editions, and none of 7,783 reads was torn or went back.
