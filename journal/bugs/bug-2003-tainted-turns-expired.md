# Bug 2003: a tainted receipt turned `expired`

**Found by** an independent test of labels.

**How it showed.** After the retention window, an answer that a flagged volunteer had taken over read `expired`, with nobody flagged. So did one that an audit had tainted, and a verdict after the window missed such answers altogether.

**Cause.** Expiry dropped the whole row, and the label took a blank row for a clean one.

**Fix.** An expired row keeps its taint, its later volunteers, and whether its route is complete. `expired` needs a complete route: see [the design](../bad-news-for-good.md).

**Tests.** `crates/trust/tests/labels/expiry.rs`; the invariant `taints_stay`, which failed in 10 of 300 schedules without the fix.

**Cost.** The table grows by some two bytes for each taint, by about 14 bytes for each 65,536 answers, and by at most some 2 MB of routes. It has a new field, so its shape is new in format 3. An answer whose end the ledger never heard of, or lost in a restore, reads `unverified` for good.
