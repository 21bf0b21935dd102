# 711. A lapsing lease prolonged a hold

**Seen** by reading the fix of [bug 37](bug-37-smaller-promises.md), and then in a test of the dispatcher; not on real processes. A gateway with no auditor holds settlement for 1 s or 10 s, and each lapse of its lease began that time anew.
One that lost most of the leader's answers, but was never given up, held the other gateways for good.

**Fix.** The time stands still without a lease, and does not begin anew. Such a gateway still holds the others for longer than one on a sound link, perhaps until some of their answers are unverified.

**Test.** `nor_does_it_hold_up_the_other_for_good_…` in `crates/dispatch/tests/gateway/open_draws.rs`.
