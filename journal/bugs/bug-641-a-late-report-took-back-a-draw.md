# 641. A late report took back a draw

**Seen** by reading, and then in a test of the dispatcher; not on real processes. A gateway gives up a slow report, and sends the next another way. If the first then reached the leader, its older list of open draws replaced the newer.
A gateway that fell before its next report took a draw with it, though volunteers had been asked to open.

**Fix.** Reports are numbered in each start, and the leader keeps the highest.

**Test.** `a_report_that_comes_late_takes_back_no_draw` in `crates/dispatch/tests/gateway/open_draws.rs`.

**Checked independently.** By reading, a late report of this start or of an earlier one loses no draw.
