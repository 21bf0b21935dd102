# Bug 2270: moving every verifier took a second `publish`

**Found by** an independent test of the operator's tools.

**How it showed.** Once the verifiers were up at their new addresses, gateways went on dialling the old ones.

**Cause.** Only `publish` handed an edition to gateways, and only once the ledger had saved it.

**Fix.** The leader saves its later file unasked, and hands it to each gateway. Auditors and a relay that reach no verifier ask a gateway.

**Test.** `test_the_only_verifier_can_move[False]` in `tests/test_editions.py`.

**Cost.** One request for each gateway, edition and leader.
