# Bug 2006: new verifier keys hid a lost verdict

**Found by** an independent test of the operator's tools.

**How it showed.** All verifiers were replaced, with new keys and empty disks. They showed an empty ledger, and gateways gave up their checkpoints.

**Cause.** Only a present key's sighting counted.

**Fix.** Any key that was once a verifier's counts, which the pool file now notes in `former_verifiers`. A sighting is signed anew as soon as its key is replaced. A gateway shows no verdicts until the ledger has passed its checkpoint, and one that takes long to read is shown before it is overwritten.

A thief with a verifier's old key and a gateway's present one can forge a sighting, and so stop the ledger until that gateway is put out. A loss looks just the same, and promise 3 says to stop.

**Tests.** `test_a_new_key_hides_no_lost_verdict` and `test_a_checkpoint_that_takes_long_to_read_is_still_shown` in `tests/test_witness.py`, and those in `crates/verifier/src/witness.rs`.

**Cost.** A gateway's first read of verdicts waits for one more round trip.
