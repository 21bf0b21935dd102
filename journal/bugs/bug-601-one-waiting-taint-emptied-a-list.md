# Bug 601: one taint that waited for a quorum emptied its user's list

**How it showed.** By an independent check of the fix of [bug 386](bug-386-a-machine-that-goes-back-whole.md). While one taint had no quorum, its gateway gave no list at all.
So answers that had been listed before, and those that a verdict taints, were gone from `/v1/tainted` for as long as the outage lasted. The list did say that it was not `complete`.

**Fix.** Only the answers that cannot be shown yet are left out, and the list is then not `complete`.

**Test.** `a_taint_that_waits_for_a_quorum_takes_no_other_out_of_the_list` in `crates/node/src/gateway/answers/tests.rs`.

**Cost.** None.

**Checked independently.** By reading only: no break was found.

**Since then** [the rule for look-ups](../committed-labels.md) has taken the place of this fix, or of the part of it that decides what is shown. That entry says which tests took over.
