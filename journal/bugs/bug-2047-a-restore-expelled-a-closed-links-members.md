# Bug 2047: a restore expelled the members of a closed link

**How it showed.** In an independent test of restores, two machines joined by a shared link, which was then closed. After a restore from before that, both exited with "the operator withdrew the invitation", at every start.

**Cause.** The restored ledger got the link's revocation back, and not the bindings. A gateway gave a lost binding back on three listed refusals only, and `Revoked` was not among them. A machine's question for its place carried no binding at all.

**Fix.** A lost binding goes back before any refusal is final, from a hello and from that question alike. A volunteer that a gateway has welcomed tries such an auditor again at once, and not after 30 s. As a rule the trusted nodes have [given the binding back](bug-k28-a-restore-gave-a-used-invitation-to-another-key.md) before any of this is needed.

**Cost.** The body of `PUT /v1/join/place` has changed.

**Test.** `test_a_links_machine_comes_back_by_its_own_binding_under_its_name` in `tests/test_admission.py`, where no trusted node has kept the binding.
