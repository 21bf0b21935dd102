# Bug 1001: a gateway that was down turns a newcomer away after a restore (open)

**How it shows.** Found by an independent tester. A gateway misses a volunteer's joining, the issuer is replaced, and after a restore that gateway starts first. It tells the volunteer that its issuer's key was replaced, and the volunteer exits. Started again later, it is let in.

**Cause.** Neither that gateway nor the ledger has its binding, so it looks like a thief of the former key.

**Why it is open.** Both fixes of [bug 864](bug-864-a-restore-lost-newcomers-and-their-hits.md) leave it. The gateway would have to hear every other gateway before it refuses anybody, which was not tried.

**Test.** `test_a_gateway_that_missed_a_joining_puts_nobody_out_…` in `tests/test_restore.py` is expected to fail.
