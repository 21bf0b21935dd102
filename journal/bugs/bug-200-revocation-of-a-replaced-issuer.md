# Bug 200: a new issuer and a restore undid a revocation

**How it showed.** A volunteer was revoked, the issuer's key was replaced, and the ledger was restored to before both. It called the volunteer a member again, and a gateway with an empty disk would admit it.

**Cause.** The ledger took only the present issuer's revocations, so nobody could report that one again ([bug 20](bug-20-revocations-undone.md)). A binding outlasts the issuer's key, so the invitation was still good.

**Fix.** The ledger takes a verifier's word for a revocation. A verifier now keeps only those that the ledger once took, so the thief of a replaced key cannot slip one in through a verifier that is behind.

**Test.** `test_a_revoked_volunteer_stays_out_…` in `tests/test_saved.py`.

**Cost.** With no majority, a new revocation holds at the gateways alone. `revoke` fails then, as it did.
