# Bug 190: a damaged manifest shielded a cheater

**How it showed.** One bit of the calibration in an auditor's `manifest.json` was flipped, and the auditor restarted. A `q8` volunteer that added 20 to that channel
had no hit in ten full checks, and one of its answers was `checked`. With the sound file it was flagged after one answer.

**Cause.** The model's id leaves out the calibration, which sets the noise bound. The pool file has the hash of the whole manifest, but only a download was held to it.

**Fix.** Every node, and `evidence check`, holds the manifest that it has read to that hash.

**Test.** `test_no_node_starts_with_a_damaged_calibration` in `tests/test_damaged_weights.py`.

**Cost.** None.

**Checked independently.** By reading only. Nothing was found.
