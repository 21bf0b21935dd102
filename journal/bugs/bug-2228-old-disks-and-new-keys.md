# Bug 2228: verifiers with old disks and new keys hid a verdict

**Found by** an independent test of the fix of bug 2006.

**How it showed.** After a plain `rotate`, verifiers on disks from before a verdict showed none, and gateways gave up their checkpoints.

**Cause.** The first fix heard a stolen key's sighting only against a ledger that was younger than it. But `rotate` takes every key for stolen by default.

**Fix.** The rule is gone: every former verifier's key counts. It had protected nobody, since a forger chooses the date too.

**Tests.** `test_nor_does_an_old_disk_with_a_new_key` in `tests/test_witness.py`.

**Cost.** None.
