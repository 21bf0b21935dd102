# Bug 2280: a gateway that missed a verifier's rotation accused its peer

**Found by** an independent test of the fix of K39, which caused it.

**How it showed.** A gateway started in an outage, from a pool file older than a verifier's rotation. It logged that its honest peer's key should be replaced, and refused users until it happened on the new file.

**Cause.** It checked the peer's flags against the keys of evidence that its own file listed.

**Fix.** A briefing carries the peer's pool file, which is taken first if it is a later edition. A gateway that has also missed its peer's rotation can get no briefing. It now asks three gateways and three verifiers for the file every 2 s, where it asked one node, which was mostly down.

**Test.** `test_a_gateway_that_missed_a_verifiers_theft_believes_its_peer_in_an_outage` and `test_a_gateway_that_missed_its_peers_rotation_…` in `tests/test_thefts.py`.

**Cost.** A pool file in each briefing: twice a second, while a gateway catches up from a peer.
