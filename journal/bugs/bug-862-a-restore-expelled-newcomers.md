# Bug 862: a restore from before a new issuer turned newcomers away

**How it showed.** An independent tester took a backup, had a volunteer join, replaced the issuer and restored. The volunteer was told that its issuer's key was replaced, and exited.

**Cause.** Its binding was lost with the ledger, while the new pool file was not. An invitation that is not bound needs the present issuer's signature.

**Fix.** That of [bug 864](bug-864-a-restore-lost-newcomers-and-their-hits.md): gateways give the binding back, and tell the volunteer to wait until the ledger has it. The former issuer's key still admits nobody. It takes one gateway that has kept its disk.

**Test.** `test_a_restore_from_before_a_new_issuer_puts_no_volunteer_out_and_lets_no_other_in` in `tests/test_restore.py` fails without the fix.

**Checked independently.** With a new issuer, with and without a relay, the newcomer stayed and was audited. A gateway that missed its joining still puts it out, which is bug 1001.
