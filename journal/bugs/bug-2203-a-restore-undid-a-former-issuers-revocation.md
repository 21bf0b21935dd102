# Bug 2203: after a new issuer, a restore undid a revocation

**How it showed.** In an independent test of restores, a volunteer was revoked after the backup, and the issuer's key was then replaced. The restored ledger never took the revocation back. Once one gateway had lost its disk, the volunteer served there.

**Cause.** The ledger, carriers and a gateway that catches up all took a revocation only with the present issuer's signature. A binding outlasted its issuer, and its revocation did not.

**Fix.** Between trusted nodes, a revocation by any issuer that the pool has had counts. The pool file lists those in `former_issuers`. From outside, only the present issuer can revoke.

**Cost.** Whoever has both a former issuer's key and a present node's can force a revocation. Format 2 did not list an issuer that it replaced, so only verifiers can bring that one's revocations back, as before.

A first version also took any key that was replaced as routine, for the sake of format 2. An independent reading saw that a node with its own old key could then revoke. `only_an_issuers_key_revokes` in `crates/judge/tests/judge/admission.rs` guards against that.

**Test.** `test_a_revocation_by_a_former_issuer_outlasts_a_restore` in `tests/test_admission.py`.
