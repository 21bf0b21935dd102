# Bug 2248: ten minutes with no auditor counted against a pair

**Found by** an independent test of the fix of K11.

**How it showed.** A pair was back in time for its recheck, and its past answers turned `unverified`.

**Cause.** Neither the gateway's deadline nor the ledger's asked whether anybody could have made the recheck.

**Fix.** While there is no auditor, the deadline of a volunteer that is there stays two minutes ahead. The leader's ticks say whether there is one.

**Tests.** `the_auditors_absence_is_not_counted_as_the_pairs` in `crates/dispatch/tests/gateway/power_cuts.rs`; `a_pair_that_is_there_is_not_doubted_…` in `crates/trust/tests/outbox/lost_rechecks.rs`.

**Cost.** A tick has one more byte in format 3.
