# Bug 2224: a volunteer that slept through a round of rotations never came back

**Found by** an independent test that records clients' requests under faults.

**How it showed.** All gateways and auditors got new keys while a machine slept. It then dialled the old keys without end.

**Cause.** A running volunteer heard of editions only over links, which take a key that it knows. So did an auditor and the relay, whose links go to verifiers.

**Fix.** A volunteer with no link to a gateway asks the gateways, and the address that it joined through, for `/v1/pool.toml` every 5 to 10 s. An auditor or relay that no verifier answers asks the verifiers. The file is taken only if the root signed it and it succeeds the node's own.

**Test.** `tests/test_missed_editions.py`.

**Cost.** A few small requests while a node is cut off.

**A gateway** that had missed the new keys of all verifiers was still stranded. While it has no lease it now asks a verifier or another gateway every 2 s. The test is `test_a_gateway_that_was_down_while_all_verifiers_got_new_keys_finds_them` in `tests/test_thefts.py`.
