# Bug 722: a revocation is confirmed before the pin counts it (partly fixed)

**How it showed.** While the test of [bug 720](bug-720-a-welcome-from-an-old-roster.md) was being written. A gateway is killed as soon as `revoke` returns, and starts on an old disk with its own pin. If it reaches no other trusted node, it takes the revoked token.

**Cause.** The gateway confirms a revocation once its disk has it, and the auditors and verifiers have been offered it. The pin follows on a timer of 100 ms (`pin_bars`), after a sync. Until then the old disk looks sound.
By reading, any one trusted node that knows better ends it, as in [bug 563](bug-563-a-machine-that-goes-back-forgets-revocations.md).

**Fix.** A gateway confirms a revocation only once its pin counts it, and else answers 503 after 3 s.

**Test.** `test_an_old_disk_just_after_a_revocation_takes_no_revoked_token` in `tests/test_gateway_disks.py` fails without the fix, and passed ten times of ten on busy cores.

**Cost.** `revoke` takes up to 0.1 s longer. While the pin or the answer book hangs, it names that gateway as one that has not confirmed.

**Checked independently, and still open.** With every other trusted node down, two ways are left. `test_a_pin_shows_every_revocation_that_an_old_disk_lacks` shows both, and is expected to fail.

- A gateway that is behind confirms without pinning. It could refuse, or raise the pin.
- The pin only counts. Once the old disk has taken another revocation, the counts agree again. It could hold a digest of the serials.

By reading, a gateway also confirms if its pin can be neither written nor removed. None of these fixes has been tried.
