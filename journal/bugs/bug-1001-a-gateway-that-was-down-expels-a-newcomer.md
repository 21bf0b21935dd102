# Bug 1001: a gateway that was down turns a newcomer away after a restore

**How it shows.** Found by an independent tester. A gateway misses a volunteer's joining, the issuer is replaced, and after a restore that gateway starts first. It tells the volunteer that its issuer's key was replaced, and the volunteer exits. Started again later, it is let in.

**Cause.** Neither that gateway nor the ledger has its binding, so it looks like a thief of the former key.

**Fix.** The volunteer keeps its signed binding and shows it in each hello, so the gateway needs to hear nobody else. See [naming volunteers by key](../naming-by-key.md).

**Tests.** `test_a_gateway_that_missed_a_joining_puts_nobody_out_…` and `test_a_volunteer_that_was_off_during_a_restore_…` in `tests/test_restore.py`.
