# Bug 2002: a restore lost the taints that came of later volunteers

**Found by** an independent test of the operator's tools.

**How it showed.** Answers that a flagged volunteer had taken over read `tainted` before a restore, and `unverified` after it.

**Cause.** A record that only named later volunteers was deleted at its commit.

**Fix.** It is kept, and offered again in each new epoch: see [the design](../bad-news-for-good.md).

**Tests.** `news_that_was_committed_with_no_carrier_in_reach_…` and `the_oldest_expired_moves_make_room_…` in `crates/trust/tests/outbox/keeping.rs`; the invariant `flags_taint`.

**Cost.** An outbox holds the window's moves, and 4 MiB of expired ones. It offers them all again at each start.

**Checked independently.** That found both copies on verifiers, whose disks a restore has lost. One is now always on an auditor or a gateway (`later_volunteers_that_went_to_two_verifiers_…`).
