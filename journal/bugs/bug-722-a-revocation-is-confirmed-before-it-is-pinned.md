# Bug 722: a revocation is confirmed before the pin counts it

**How it showed.** The author of the test of [bug 720](bug-720-a-welcome-from-an-old-roster.md) found it, while writing that. A gateway is killed as soon as `revoke` returns, and starts on an old disk with its own pin. If it reaches no other trusted node, it takes the revoked token.

**Cause.** The gateway confirms a revocation once its disk has it, and the auditors and verifiers have been offered it. The pin follows on a timer of 100 ms (`pin_bars`), after a sync. Until then the old disk looks sound.
By reading, any one trusted node that knows better ends it, as in [bug 563](bug-563-a-machine-that-goes-back-forgets-revocations.md).

**Fix.** A gateway confirms a revocation only once its pin counts it, and else answers 503 after 3 s.

**Test.** `test_an_old_disk_just_after_a_revocation_takes_no_revoked_token` in `tests/test_gateway_disks.py` fails without the fix, and passed ten times of ten on busy cores.

**Cost.** `revoke` takes up to 0.1 s longer. While the pin or the answer book hangs, it names that gateway as one that has not confirmed.

**Checked independently.** With every other trusted node down, three ways were left.

- A gateway that was behind confirmed without pinning.
- The pin only counted. Once the old disk had taken another revocation, the counts agreed again.
- A gateway confirmed though its pin could be neither written nor removed.

**Second fix.** The pin holds the signed flags and revocations themselves, and every start takes them all. They only grow, so a gateway that is behind can pin them too. A revocation is confirmed only if the pin has it, or is surely gone.

**Test.** In the same file: `test_a_pin_shows_every_revocation_…`, `test_a_revocation_that_only_a_pin_has_left_…`, `test_a_revocation_is_not_confirmed_while_the_pin_…` and `test_a_flag_outlives_its_disk_in_the_pin_alone`.

**Cost.** The pin's format has changed. It grows by some 150 bytes with each revocation, and is written whole each time.

**Checked independently again.** In 18 rounds of random kills and old or empty disks, 684 uses of revoked tokens all got a 401 or a 503.
