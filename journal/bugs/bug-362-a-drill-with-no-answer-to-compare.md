# Bug 362: a test failed when its drill had no answer to compare

**How it showed.** `the_demos_pools_keep_every_promise_until_their_cheaters_are_caught` failed once in five full runs: `right_answers` was neither kept nor broken, but untested.

**Cause.** The drill is stopped at the verdict. Most likely that came before any honest answer could be compared with the reference, much as in bug 262. The report was not kept.

**Fix.** Such a drill counts as no evidence, like one with no tainted receipt. A wrong answer in any drill still fails the test, and one drill must still show every promise kept.

**Checked independently,** by reading. A first version also excused honest answers that went uncompared; now only a drill with none is excused.
