# Bug 305: a disk that had room again was still said to be failing

**How it showed.** In the [campaign](../fault-campaign.md#counting-hits), a gateway was not ready for up to 23 s after its disk had been full. Before [bug 301](bug-301-failing-disk-was-not-shown.md)'s fix only the alert stayed on.

**Cause.** Only a write that worked ended that state. If the ledger had saved the batch meanwhile, there was none until the next hit.

**Fix.** It also ends when nothing is left to write.

**Test.** `test_a_gateway_is_ready_again_once_…` in `tests/test_outage.py`.

**Cost.** None.
