# Bug 2824: what expired before the upgrade to version 3 stayed `expired`

**Found by** an independent test of upgrades.

**How it showed.** Under 20ced15e, 20 answers were `tainted` by a verdict. Once they were past the window, the 9 to 12 that the cheater had served as a later volunteer read `expired`. They still did after the upgrade (2 of 2 runs). Answers that expire after the upgrade keep their taints.

**Cause.** Format 2 dropped an expired answer's row from the ledger and its line from the index, and kept later volunteers in no outbox. An id holds only the first route.

**No fix gives the taint back.** On every disk such an answer looks like one that never moved. The one label that is true of both is `unverified`. At first they were left `expired`, since what a release stored is promised to read the same. But `expired` says that nothing taints an answer, so that promise gave way.

**Fix.** `expired` always takes a row that has the whole route. The table no longer keeps the time from which it has such rows.

**Test.** `a_tainted_answer_that_format_2_has_dropped_…` in `crates/trust/tests/labels/expiry.rs`.
