# 481. One user's long session had every hop of honest volunteers drawn

**Seen** by reading the fix of [bug 400](bug-400-an-outage-excused-a-pair.md), and then in a test of the dispatcher; not on real processes. A long audit waits in its user's share of an auditor, and gives way to other requests. Its volunteers then rightly drop its hops.
With no outage at all, the whole route was reported as erased: in quarantine until the ledger had acted, drawn for 2,150 requests, and drawn more often for good. One user could repeat that on every route.

**Fix.** A long session is never reported as erased. It is always drawn, so losing it lets no undrawn answer stand.

**Test.** `a_long_audit_that_gave_way_and_finds_nothing_left_costs_nobody_a_try` in `crates/dispatch/tests/gateway/long_audits.rs`.

**Checked independently.** By reading it holds: a long session that counts is drawn whatever the coin says, so its loss tells a cheater nothing and spares no other hop.
