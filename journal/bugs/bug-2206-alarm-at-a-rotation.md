# Bug 2206: `verdicts` raised its alarm at a verifier's new key

**Found by** an independent test of the operator's tools.

**How it showed.** `verdicts --follow` exited with 1 at a routine rotation, though the chain was whole.

**Cause.** It knew only the pool file of its start.

**Fix.** At an unknown key it asks that node for its pool file, and takes a later edition that the same root signed.

**Tests.** `test_a_reader_raises_no_alarm_at_a_verifiers_new_key` in `tests/test_editions.py`.

**Cost.** None.
