# Bug 2640: an auditor's crash dropped a recheck for good

**Found by** an independent test of rechecks.

**How it showed.** The only auditor was killed 6 s into a recheck. A pair that withheld was never published as `stopped`, and its wrong answers read `audited` for ten minutes. An honest pair served its whole term.

**Cause.** A recheck with no findings was made again only if a holder was away.

**Fix.** It waits for an auditor, and is made again up to ten times, after pauses that double from 1 s. Those tries count as no returns of the pair.

**Tests.** `a_recheck_that_no_auditor_could_end_is_made_again_…` and the next in `crates/dispatch/tests/gateway/power_cuts.rs`.

**Cost.** A job that makes auditors fail does so eleven times in 17 minutes.

**Seen to fail.** With no second try both tests fail. With each try counted as a return of the pair, the second does.
