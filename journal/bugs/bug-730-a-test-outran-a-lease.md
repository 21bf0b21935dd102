# Bug 730: a test outran a gateway's lease

**How it showed.** `test_a_gateway_that_is_cut_off_from_the_ledger_is_current_only_of_a_whole_route` failed once in three full runs: the gateway that was cut off still said that it had a majority.

**Cause.** By the logs, the verifiers were back and had a leader in under a second, and the verdict followed at once. The test took for granted that the gateway's lease had run out by then. Promise 4 allows 2 s.

**Fix.** The test waits for the lease to run out before it has the cheater flagged. Its assertions are the same.

**Checked independently,** by reading: it is as strict about bug 3. It passed ten times of ten on busy cores.
