# Bug K10: a restore undid a revocation if every trusted node had lost its disk

**Found by** the project's own runbook.

**How it showed.** A token was revoked after the backup, and all nodes' disks were lost. The restored pool took the token again.

**Cause.** Only nodes remembered a revocation.

**Fix.** `revoke` first adds it to `issuer.revoked`, beside the pool file. `restore` leaves what that file holds for the verifier, which gives it to the ledger. Where the file is not at hand, `publish` gives back what the ledger lacks, and the runbook has that before any gateway starts.

**Test.** `tests/test_revocations_after_a_restore.py`.

**Cost.** One more file, and a sync for each `revoke`.

**What is left.** If the operator's folder is lost or goes back too, no disk has the revocation, and nothing tells that from a history with none. An earlier release's `revoke` left no such file.
