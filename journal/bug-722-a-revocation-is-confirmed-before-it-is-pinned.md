# Bug 722: a revocation is confirmed before the pin counts it (open)

**How it showed.** While the test of [bug 720](bug-720-a-welcome-from-an-old-roster.md) was being written. A gateway is killed as soon as `revoke` returns, and starts on an old disk with its own pin. If it reaches no other trusted node, it takes the revoked token.

**Cause.** The gateway confirms a revocation once its disk has it, and the auditors and verifiers have been offered it. The pin follows on a timer of 100 ms (`pin_bars`), after a sync. Until then the old disk looks sound.
By reading, any one trusted node that knows better ends it, as in [bug 563](bug-563-a-machine-that-goes-back-forgets-revocations.md).

**Why it is open.** It was found after the programs' last change, and no fix was tried. The likely one is to write the pin before confirming.

**Test.** `test_an_old_disk_just_after_a_revocation_takes_no_revoked_token` in `tests/test_gateway_disks.py` is expected to fail. It passes if the kill comes late.
