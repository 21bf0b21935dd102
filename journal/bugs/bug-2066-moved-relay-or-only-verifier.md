# Bug 2066: `publish` could not move the relay, or the only verifier

**Found by** an independent test of the operator's tools.

**How it showed.** Volunteers on the two relays could not pass hops. Answers stayed `unverified` after the verifier had moved.

**Cause.** A volunteer kept the relay of its start. Gateways and auditors heard of editions only from verifiers.

**Fix.** Volunteers start afresh for a new relay. `publish` also hands the file to every gateway and auditor, and names those that it did not reach.

**Tests.** `test_volunteers_follow_a_relay_that_moves` and `test_the_only_verifier_can_move` in `tests/test_editions.py`.

**Cost.** `publish` waits up to 12 s for a node that hangs. The relay has no HTTP, so it needs a copy by hand if all verifiers move.
