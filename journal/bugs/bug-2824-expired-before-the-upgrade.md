# Bug 2824: what expired before the upgrade to version 3 stays `expired` (open)

**Found by** an independent test of upgrades.

**How it showed.** Under 20ced15e, 20 answers were `tainted` by a verdict. Once they were past the window, the 9 to 12 that the cheater had served as a later volunteer read `expired`. They still did after the upgrade (2 of 2 runs). Answers that expire after the upgrade keep their taints.

**Cause.** Format 2 dropped an expired answer's row from the ledger and its line from the index, and kept later volunteers in no outbox. An id holds only the first route.

**No fix gives the taint back.** On every disk such an answer looks like one that never moved. The one label that is true of both is `unverified`, but then every receipt of a pool that has ever flagged anybody would change at the upgrade, and what a release stored is promised to read the same. So they read as that release left them.

**Test.** `known_issue_2824_…` in `crates/trust/tests/labels/known_issues.rs`.
