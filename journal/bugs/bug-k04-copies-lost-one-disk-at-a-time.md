# Bug K4: disks that were lost one at a time took the last copy

**Found by** a reading of the outbox, and then shown on real processes by an independent test of known bugs.

**How it showed.** After three disks were wiped in one outage, 15 s apart, an answer that was proved wrong read `audited`, and its hit was gone.

**Cause.** An outbox remembered who had once taken a record, and never asked again. Likewise a wiped node got no earlier bans, a record that was committed while its carriers were away got no copies, and a carrier answered `Taken` for records that it had dropped.

**Fix.** Nodes that share records ask each other for their starts once a second, and make lost copies again: see [the design](../bad-news-for-good.md). A carrier names what it declines.

**Tests.** `bad_news_is_on_three_disks_again_…`, `news_that_was_committed_with_no_carrier_in_reach_…` and `a_record_that_a_peer_declines_…` in `crates/trust/tests/outbox/keeping.rs`; the invariant `lost_copies_are_replaced`, which failed in 195 of 300 schedules without the fixes.

**Cost.** One small call a second each way between nodes that share a record. The call `Carry` has a new shape.

**What is left.** Auditors and verifiers do not call each other's outboxes, so copies are made again only while some gateway runs.
