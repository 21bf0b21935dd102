# Bug 211: a full disk turned `unverified` into `audited`

**How it showed.** An answer was saved as it ended, and was written off once the disk was full. After 65,536 more answers its row was dropped from memory, and the disk's older row said `audited`.

**Cause.** A write-off counted as bad news only for a settled answer, though the same start also vouches for one that is not.

**Fix.** Every write-off of an answer that has ended stays in memory until it is saved.

**Test.** `an_answer_that_was_written_off_while_the_disk_took_nothing_is_never_audited_again` in `crates/node/src/gateway/answers/tests.rs`.

**Cost.** The first look at such an answer may wait for a sync.
