# Bug 2686: the runbook's stand-in for a key served for only one added node

**Found by** an independent test of the operator's tools.

**How it showed.** `rotate` for a second added node failed, and said that only `rotate` can change `secrets`.

**Cause.** It replaced the old key all through the file's text, and so also where the first rotation had recorded it.

**Fix.** It changes that node's entry alone. A key that is recorded already gives its role no further secret, which would have been an earlier one again.

**Test.** `test_the_runbooks_stand_in_for_a_key_serves_for_every_added_node` in `tests/test_added_nodes.py`.

**Cost.** None.
