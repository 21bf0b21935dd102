# 550. A repeated recheck asked again for hops that had passed

**Seen** by reading the fix of [bug 482](bug-482-a-recheck-cleared-all-or-none.md), and then in a test of the dispatcher; not on real processes. One pair of a route was only late, and was cleared. Another was down.
When that one was back, the whole recheck was repeated. If the first pair had dropped the hop by then, it was reported as withholding, and stopped.

**Fix.** A repeated recheck leaves out the hops that have passed. It costs nothing.

**Test.** `a_repeated_recheck_asks_nobody_whose_hop_has_passed` in `crates/dispatch/tests/gateway/withholding.rs`.

**Checked independently.** By reading; no break was found.
