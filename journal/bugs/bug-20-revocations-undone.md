# Bug 20: a confirmed revocation came undone

**How it showed.** A revoked token worked again after a gateway was killed in an outage, and after a restore. The token that `backup` sends never expired.

**Cause.** A node believed the ledger's latest register, even one that had gone back. Only gateways kept a copy, at most every 2 s, and the runbook deletes it.

**Fix.** Each trusted node keeps every revocation that it has heard of in a file that only grows; a verifier's is beside its key, where a restore leaves it. `hearthmesh revoke` gives it to each gateway (`PUT /v1/register`), which syncs it before it confirms. The register keeps the issuer's signatures, so gateways and verifiers report again what a restored ledger lacks. A command's token expires after 10 minutes. Auditors already followed the register, and such a token could already be revoked.

**Test.** `test_a_confirmed_revocation_…`, `test_commands_go_on_…` and `test_the_runbooks_restore_…` in `tests/test_saved.py`; the tests in `crates/node/src/keyring.rs`.

**Cost.** `revoke` waits for each gateway. The register holds 64 bytes more for each revocation. The operator's clock must be less than 10 minutes behind.

**Checked independently.** A new issuer and then a restore still undid one: [bug 200](bug-200-revocation-of-a-replaced-issuer.md). One could be confirmed unsaved: [bug 205](bug-205-revocation-beside-a-pool-file.md). `PUT /v1/register` was read: a stranger's call costs a gateway 256 bytes and one signature's check, and a repeat writes nothing.
