# Bug 823: a list was called complete without a new gateway's answers

**How it showed.** Found by an independent tester. After a gateway was added, one that had not restarted said `"complete": true` of a list that lacked the new one's tainted answers.

**Cause.** It asks only the gateways that it started with.

**Fix.** While its latest pool file lists more than those, it calls no list complete (`tainted` in `gateway/api/receipts.rs`).

**Test.** `test_a_list_is_not_complete_at_a_gateway_that_cannot_ask_a_new_one` in `tests/test_added_nodes.py`.

**Checked independently.** After an addition and the restarts, both gateways listed all 28 tainted answers, also after the old one had lost its disk.
