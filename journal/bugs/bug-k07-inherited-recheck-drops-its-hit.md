# Bug K7: an audit that another gateway took over could not taint its answer, and its hit never counted

**Found by** a reading of the outbox, and then shown on real processes by an independent test of known bugs.

**How it showed.** A gateway was restarted while a pair was away. The recheck then proved a stream wrong, but it read `unverified`, and the cheater had no hit.

**Cause.** Only the first run knew which answer stood on the attempt. And the heir had no count of hops to report a hit with.

**Fix.** An audit's job names its answers, so both the log's rechecks and the auditors' kept draws do. The heir taints them on a hit, and never on a missing tensor (bug 2242). It reports a recheck's hit with no count. The ledger has the first run's totals from the recheck's own record, and so counts the hit among those hops, from when it first heard that run.

**Tests.** `test_a_recheck_that_finds_a_hit_after_a_restart_…` in `tests/test_inherited_duties.py`; `the_hits_that_an_heir_finds_…` in `crates/trust/tests/outbox/lost_rechecks.rs`.

**Cost.** Some 25 bytes in each job. A recheck that format 2 logged is still made, and its hit counts, but it names no answer.

**What is left.** The hit of a *draw* that is taken over taints its answer, but still counts only as an erasure. The log may lack the hops around it, and counting it without them could blame an honest volunteer. Counting it among 2²⁰ hops would let a cheater dilute its other hits by killing gateways.
