# Bug 382: a pin that was meant to be ahead could be level with the disk

**How it showed.** By an independent reading of the fix of [bug 210](bug-210-taint-shown-on-a-hung-disk.md). A taint was shown while the disk failed. After a kill the disk was believed, and the answer read `audited` at a gateway that heard only keepers which had missed it.

**Cause.** A failed write put the pin one edition ahead of the last that was known. But the disk may have that edition: from a write that landed though its sync failed, or one just before a crash.

**Fix.** The pin goes ahead by 65,536.

**Test.** `a_write_that_reached_the_disk_unconfirmed_…` in `crates/node/src/gateway/answers/tests.rs`.

**Checked independently.** A reading of the fix found no fault. No label went back in 28 rounds of `python tests/promises/labels.py SEED 420`, with seeds 451 and 452, which do not aim at this bug.
