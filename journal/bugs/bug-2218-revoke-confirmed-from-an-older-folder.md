# Bug 2218: from an older copy of the folder, `revoke` confirmed too much

**How it showed.** In an independent test of the operator's tools, a copy from before `add-cell` said "No gateway will take it again". The new cell was cut off from the verifiers, and went on serving the token.

**Cause.** `revoke` asked the gateways of its own pool file.

**Fix.** Once the ledger has saved the revocation, it reads the verifiers' pool files, and asks the gateways of the latest.

**Cost.** One more call to each verifier.

**Test.** `test_revoke_from_an_older_folder_confirms_nothing_for_a_gateway_that_it_lacks` in `tests/test_admission.py`.
