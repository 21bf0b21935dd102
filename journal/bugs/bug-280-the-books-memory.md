# Bug 280: the answer book's memory had no bound while its disk was away

**How it showed.** By reading. A row with a taint, a later route or a write-off stayed in memory until it was saved, however many there were.

**Fix.** While the disk fails or hangs, at most 49,152 such rows are kept, within the book's 65,536. Dropping one counts as a lost disk: that file vouches for no answer again, and once it works the book asks its keepers for their copies.

**Test.** `news_that_a_disk_never_takes_fills_no_memory_and_comes_back_from_the_keepers` in `crates/node/src/gateway/answers/tests.rs`.

**Cost.** After so long a fault, that start's and all earlier `audited` answers turn `unverified` as they leave memory.

**Checked independently.** By reading; nothing was found.
