# Bug 2245: a gateway that had hung through an outage said `audited` with no witness

**Found by** an independent test of the fix of K2.

**How it showed.** K2's case, with a pause in place of a kill.

**Cause.** The guard was set only after a round of reports had ended with no lease. After a hang the first round renews it.

**Fix.** It is set whenever the leader answers a gateway whose lease has lapsed.

**Tests.** `test_nor_does_one_that_has_hung_meanwhile` in `tests/test_warnings.py`.

**Cost.** None.
