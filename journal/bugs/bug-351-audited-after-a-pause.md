# Bug 351: a gateway that woke from a pause said `audited` with no auditor

**How it showed.** In the record of seed 409 at fcef6c8, a gateway woke from a pause of 7 s and called answers `audited` while both auditors were paused. There they had been gone for only 1.5 s.
Alone it is worse: pause a gateway and its only auditor, and after 3 s wake the gateway. In three runs of three, 160 to 190 responses in the next second said `audited`. Up to 17 of their receipts stayed so. That breaks O6.

**Cause.** In `core/auditors.rs` an auditor was ready until a ping to it failed, which is up to 1.5 s after the wake. The majority has a lease, and passes the same trial.

**Fix.** An auditor has a lease too: its answer counts for 1.9 s from the moment of the ping. The dispatcher is told before every decision.

**Cost.** After a stall that long, answers are `unverified` until a ping is answered. So they are if two pings in a row take 1.9 s together.

**Test.** `test_a_gateway_that_wakes_to_no_auditor_calls_no_answer_audited` in `tests/test_readiness.py`.

**Checked independently.** By reading only. Draws and a quarantine's gate lapse with the lease, as in any loss of the auditors, and only answers that are `unverified` go without them. It flaps only while pings take 0.95 to 1.1 s each.
