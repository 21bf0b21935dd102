# Bug 383: a keeper's compaction took the last of a full disk

**How it showed.** By an independent reading of the fix of [bug 5](bug-05-a-taint-lived-on-one-disk.md). With too little room for a second file, an auditor or a verifier wrote as much as fitted and left it there, which left a verifier's ledger none.
It did so again at each call, and took no copy.

**Fix.** A file that cannot be written whole is removed. A keeper that cannot compact adds to its old file, and tries again only when that has grown as much again. It also skips calls whose callers have stopped waiting.

**Test.** `a_file_that_cannot_be_compacted_…` in `crates/node/src/keeper.rs`.

**Checked independently.** A reading of the fix found no fault. No label went back in 28 rounds of `python tests/promises/labels.py SEED 420`, with seeds 451 and 452, which do not aim at this bug.
