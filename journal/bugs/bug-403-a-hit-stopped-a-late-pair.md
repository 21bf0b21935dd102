# 403. A cheater's hit had two honest volunteers of its route stopped

**Seen** on real processes. Two honest neighbours were paused for 4 s, on a route whose first stage cheated. After 2.8 s the ledger published a `stopped` verdict on each.

**Cause.** An audit that had a hit got no recheck, since its answer was tainted anyway. But the recheck is also what clears a pair that was only late. Without it they served a whole term, and were taken to withhold for good.
Since [bug 37](bug-37-smaller-promises.md) every attempt that such a pause breaks is audited, which made it likelier.

**Fix.** The pair gets its recheck whatever else was found. The hit still taints at once, and the recheck does not test the answer.

**Test.** `a_hit_elsewhere_on_its_route_taints_at_once_and_costs_a_late_pair_no_recheck` in `crates/dispatch/tests/gateway/withholding.rs`. The pause was also repeated on real processes, once without the fix and once with it: only the first stopped the pair.

**Checked independently.** By reading, the hit taints at once and no recheck can make its answer `checked`. A late volunteer was still not cleared if the recheck itself found something ([482](bug-482-a-recheck-cleared-all-or-none.md)).
