# Bug 2685: after an upgrade, a restore undid an earlier issuer's revocations

**Found by** an independent test of upgrades.

**How it showed.** Under format 2 a volunteer was revoked after the backup, and the issuer was replaced. After the upgrade and a restore, the ledger never took the revocation back. Once one gateway had lost its disk, the volunteer served there.

**Cause.** [Bug 2203](bug-2203-a-restore-undid-a-former-issuers-revocation.md)'s fix goes by `former_issuers`, which format 2 did not write.

**Fix.** The ledger also takes the revocations of an issuer that its backup names, as it does [that one's volunteers](bug-2268-volunteers-of-an-unnamed-issuer.md).

**What is left.** As there, the middle key of two such rotations has to be listed by hand.

**In an outage.** A gateway that starts on an empty disk has only the pool file to check its peer by. A saved revocation reached it all the same, as a standing on the peer's roster, but one that the ledger lacked did not. Taking any former key for an issuer's would let a node's thief revoke for good. So such a revocation now changes only that standing, for which a peer's word is taken anyway, until the ledger is heard.

**Tests.** `test_a_revocation_by_an_issuer_that_the_file_does_not_name_outlasts_a_restore` and the next in `tests/test_admission.py`.

**Cost.** None.
