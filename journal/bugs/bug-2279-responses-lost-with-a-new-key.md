# Bug 2279: a gateway's new key lost its stored responses

**Found by** an independent test of the fix of K39, which caused it.

**How it showed.** After one gateway's key was replaced as stolen, another's routine rotation made `previous_response_id` get a 400. So did any rotation of a gateway's own key as stolen.

**Cause.** The files were sealed with the secret in the key file. A new key file has the role's latest, and a file that did not open was deleted as damaged.

**Fix.** A file names its secret by number, and the gateway has them all. One whose secret has yet to come, as after a start from an old pool file, is read when it does. After a theft each gateway seals its files anew, so the thief's secret opens none.

An independent test of that found two faults, both mended. Files were sealed anew under an edition that was then dropped; that now waits for the ledger. And a gateway that still lacked a secret told its peers that the response was gone.

**Tests.** `test_responses_outlive_their_gateways_key_…`, `test_a_theft_has_responses_sealed_anew_…` and `test_a_start_from_an_edition_…` in `tests/test_kept_responses.py`.

**Cost.** Two bytes in each file, and one synced write of each after a theft.
