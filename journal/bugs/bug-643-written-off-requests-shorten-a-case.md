# 643. Requests that were written off shortened a case

**Seen** by an independent reader of the proof of Theorem 2, and then in tests of the dispatcher and the judge. No cheater was seen to escape by it.

**Cause.** After a hit or an erased draw, every hop is checked for 2,150 requests, which outlasts any window that had begun. A request counted toward those if it was audited when it ended, or when its audit did.
But an outage could write it off afterwards, and then it is no part of a window. Each outage took up to 150 in that way, so a cheater that brought about several had a new try within one window.

**Fix.** A gateway counts a request once it has settled, and has had 2 s to reach the disk. One slow audit can hold back thousands of those counts, which must not shorten a later case.
So a batch says when the earliest of them ended, and the judge takes them only if that is after the latest hit or erased draw ([the argument](../../crates/judge/docs/statistics.md#outages-within-a-case)).
To take requests back after an outage instead would miss a gateway that crashes.

**Tests.** `however_many_outages_…` in `crates/dispatch/tests/gateway/outage.rs` runs a real dispatcher and judge, and cuts the gateway off from the auditors, or kills it, every few hundred requests.
Before the fix a cheater had a new try after 1,065 to 1,919 audited requests; now after 2,272 or more.
`requests_that_an_outage_writes_off_…`, in `open_draws.rs` beside it, is the first case. Neither uses real processes.

**Cost.** A case lasts some 3 s longer, and longer still with each outage. Batches and the judge's snapshot have changed.

**Not covered.** The 2 s are an allowance, not a confirmed write. A gateway that is killed while its disk lags by more has counted requests that then read `unverified`.

**Checked independently.** On real processes, with no outage, four kills of the auditor or four of the gateway, the case ended after 2,607, 2,585 and 4,029 audited or checked answers.
