# Bug 2225: a relay that restarted in an outage refused older volunteers

**Found by** an independent test of the operator's tools.

**How it showed.** After `rotate issuer`, with no majority, a restarted relay let in nobody whom the old issuer had invited. An auditor went by the same code.

**Cause.** Only the register tells such a member from the old key's thief, and neither node kept one.

**Fix.** Both keep a hash of each binding on disk, and go by those until they hear from the ledger.

**Test.** `test_in_an_outage_a_restarted_relay_knows_the_volunteers_of_a_former_issuer` in `tests/test_admission.py`.

**Cost.** 32 bytes for each binding. A node that has lost that file too asks a gateway every 2 s, and believes it until the ledger is back.
