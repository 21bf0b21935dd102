# 482. A recheck cleared all of its volunteers or none

**Seen** by reading the fix of [bug 403](bug-403-a-hit-stopped-a-late-pair.md), and then in a test of the dispatcher; not on real processes. An honest volunteer that was only late showed its hop to the recheck, and it passed.
It still served a whole term in quarantine if the same recheck found a hit, or another pair that went on hiding.

**Fix.** Each volunteer whose own hop has passed is cleared. A tensor that stays hidden leaves the hops of both its holders unseen, so neither of those is.

**Test.** `a_late_volunteer_whose_hop_passes_is_cleared_whatever_else_its_recheck_finds` in `crates/dispatch/tests/gateway/withholding.rs`.

**Checked independently.** Reading found that those who were cleared could be stopped later ([550](bug-550-a-repeated-recheck-asked-the-cleared.md)).
