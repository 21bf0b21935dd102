# Bug 2006: new verifier keys hid a lost verdict

**Found by** an independent test of the operator's tools.

**How it showed.** All verifiers were replaced, with new keys and empty disks. They showed an empty ledger, and gateways gave up their checkpoints.

**Cause.** Only a present key's sighting counted.

**Fix.** A key that was replaced as routine counts too. A stolen one counts only against a ledger whose first volunteer joined after the sighting's date, or that has none. A sighting is signed anew as soon as its key is replaced. A gateway shows no verdicts until the ledger has passed its checkpoint, and one that takes long to read is shown before it is overwritten.

A thief with a verifier's old key and a gateway's present one can backdate a sighting, and so stop the ledger until a restore. A loss looks just the same, and promise 3 says to stop.

**Tests.** `test_a_new_key_hides_no_lost_verdict` in `tests/test_witness.py`, and those in `crates/verifier/src/witness.rs`. The slow read has no test.

**Cost.** A gateway's first read of verdicts waits for one more round trip.
