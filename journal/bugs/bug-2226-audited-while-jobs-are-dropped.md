# Bug 2226: answers said `audited` while the way to the auditors dropped large packets

**Found by** an independent test of the promises under faults.

**How it showed.** Pings passed and jobs did not. Over 40 of 50 responses said `audited` a minute into the fault, and no watch ended that.

**Cause.** A job stalled its link. The auditor then counted as away, and as ready again after a ping on a new link. Two auditors did so by turns.

**Fix.** Before each ping to an auditor that has stopped being ready, a gateway sends it 10 kB. It is ready again only once that is answered. The first try ignored the answer, and failed: the stalled link was closed, and the ping passed on a new one.

**Tests.** `test_an_auditor_that_gets_pings_and_no_jobs_does_not_count` in `tests/test_warnings.py`.

**Cost.** 10 kB with each ping to an auditor that is not ready.

**What is left.** A path that drops large packets only on the way back is not tried in this way.
