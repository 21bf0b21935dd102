# Bug 2008: older gateways missed an added cell's taints and charges

**Found by** independent tests of labels and of the operator's tools.

**How it showed.** After `add-cell` a budget could be spent in both cells, and an old gateway listed and streamed none of the new one's taints.

**Cause.** A gateway counted its peers once, at its start.

**Fix.** It reads the count from the latest edition, has a client for every possible seat, and follows each for as long as the file has it.

**Tests.** `test_a_running_gateway_asks_those_of_an_added_cell` in `tests/test_editions.py`.

**Cost.** Some idle futures. An old gateway still gives the new cell no copies from its outbox until it restarts.
