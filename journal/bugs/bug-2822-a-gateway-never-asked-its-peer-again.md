# Bug 2822: a gateway never asked its peer again whether a taint waits there

**Found by** the tests of upgrades, once K2's fix relied on every node's word.

**How it showed.** With all nodes up, look-ups got a 503 for over 30 s. Before that fix any auditor's word hid it, unless all auditors were away.

**Cause.** Gateways ask each other once a second, but left that out if the peer had called in the last half second. Such a call says nothing of taints. So of two gateways whose turns fell close together, the later kept the other's first word for ever.

**Fix.** Only a reply spares a gateway the question.

**Test.** `a_gateway_asks_a_peer_again_…` in `crates/trust/tests/outbox/keeping.rs`.

**Cost.** Up to one more call a second between each two gateways.
