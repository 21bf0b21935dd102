# Bug 2220: in an outage, a new issuer left old tokens good and irrevocable

**Found by** an independent test of the operator's tools.

**How it showed.** Gateways never heard of the new key, and refused the revocations that it signed. The old key was gone.

**Cause.** `rotate` told only the verifiers.

**Fix.** `rotate issuer` and `publish` hand an edition with a new issuer to gateways and auditors, whether or not the ledger has saved it.

**Tests.** `test_gateways_hear_of_a_new_issuer_in_an_outage` in `tests/test_editions.py`.

**Cost.** They wait up to 12 s for a node that hangs.
