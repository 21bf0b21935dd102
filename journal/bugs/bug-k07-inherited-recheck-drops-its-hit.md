# Bug K7: an audit that another gateway took over could not taint its answer, and its hit never counted

**Found by** a reading of the outbox, and then shown on real processes by an independent test of known bugs.

**How it showed.** A gateway was restarted while a pair was away. The recheck then proved a stream wrong, but it read `unverified`, and the cheater had no hit.

**Cause.** Only the first run knew which answer stood on the attempt. And the heir had no count of hops to report a hit with.

**Fix.** An audit's job names its answers, so both the log's rechecks and the auditors' kept draws do. The heir taints them on a hit, and never on a missing tensor (bug 2242). It reports a recheck's hit with no count. The ledger has the first run's totals from the recheck's own record, and so counts the hit among those hops, from when it first heard that run.

**Tests.** `test_a_recheck_that_finds_a_hit_after_a_restart_…` in `tests/test_inherited_duties.py`; `the_hits_that_an_heir_finds_…` in `crates/trust/tests/outbox/lost_rechecks.rs`.

**Cost.** Some 25 bytes in each job. A recheck that format 2 logged is still made, and its hit counts, but it names no answer.

## The rest

**A withheld tensor.** The heir taints the answers if it stops two neighbours, both of whom the ledger still awaits, and the attempt was drawn. A hop that was shown earlier is not awaited, which was the fault in bug 2242.

**The hit of a draw.** A run's counts are due once 48 attempts have passed a volunteer, and now go no later than its next draw. So the log lacks few hops before an open draw. The heir reports the hit, and the ledger adds 256 hops for it, and not 2²⁰.

**The draw of a coarse route.** Auditors keep its job too, in the same 32 MB, where it gives way to those in `exact`. The heir's auditor asks the volunteers again. A tensor that is not shown is an erasure, as before, and blames nobody.

**Tests.** `test_a_tensor_that_is_withheld_after_a_restart_…` and `test_the_hit_of_a_draw_that_is_taken_over_counts` in `tests/test_inherited_duties.py`.

**What is left.** A coarse draw is still erased if its volunteers do not show their tensors to the heir's auditor, or its job has given way. The ledger keeps a gateway's latest 1,024 rechecks.

For the first there is no fix but that of bug 2242: the heir cannot tell a tensor that is withheld from one that was shown to the dead gateway's auditor and rightly dropped, and a coarse hop cannot be judged without it. The other two are bounds on what one gateway's key can make the ledger and the auditors hold. Larger ones only move the edge, and none was tried. `known_issue_k7_…` in `lost_rechecks.rs` shows the 1,025th recheck push out the first.
