# Bug 202: a verifier that had missed new keys never came back

**How it showed.** Two verifiers' keys were replaced while a third was down. It stayed `surveying` for good, and went on trusting the old keys. Tests had hidden this, since all their nodes share one pool file.

**Cause.** It could learn the new pool file only from the ledger, and knew too few peers to rejoin that.

**Fix.** A verifier that is out of touch asks the peers that it does know for a later pool file, every second. The root's signature is all that the file needs.

**Test.** `test_a_verifier_that_was_down_…` in `tests/test_keys.py`.

**Cost.** One more message between verifiers. One that knows none of the others' keys still needs `hearthmesh publish`.
