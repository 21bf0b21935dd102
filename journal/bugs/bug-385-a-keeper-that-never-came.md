# Bug 385: one keeper that never came made every lost disk cost a window of 503s

**How it showed.** By an independent reading of the fix of [bug 270](bug-270-late-receipts-after-a-damaged-disk.md). A gateway that had once started without a pin, as each does at first, wrote no news into it until it had heard every keeper.
With one auditor or verifier gone for good that never happened, so after any later loss of its disk all earlier receipts got 503 until they expired.

**Fix.** One retention window after a start, the answers from before it have expired, and the pin no longer waits for news of them.

**Test.** `a_keeper_that_never_comes_…` in `crates/node/src/gateway/answers/tests.rs`.

**Checked independently.** A reading of the fix found no fault. No label went back in 28 rounds of `python tests/promises/labels.py SEED 420`, with seeds 451 and 452, which do not aim at this bug.
