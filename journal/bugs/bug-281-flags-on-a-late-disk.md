# Bug 281: flags on a disk that was away at the start were never read

**How it showed.** By reading. The answer book read its flags once, at the start, and took a failure for none. If the disk then came back during an outage, its rows were believed without them, so `tainted` could turn into `audited`.

**Fix.** Every read and every save first loads the flags, until that has worked.

**Test.** `flags_on_a_disk_that_was_away_at_the_start_count_once_it_is_back` in `crates/node/src/gateway/answers/tests.rs`.

**Checked independently.** By reading; nothing was found.
