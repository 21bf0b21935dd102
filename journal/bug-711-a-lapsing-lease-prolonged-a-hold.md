# 711. A lapsing lease prolonged a hold

**Seen** by reading the fix of [bug 37](bug-37-smaller-promises.md), and then in a test of the dispatcher; not on real processes. A gateway with no auditor holds settlement for 1 s or 10 s, and each lapse of its lease began that time anew.
One that lost most of the leader's answers, but was never given up, held the other gateways for good.

**Fix.** The time stands still without a lease, and does not begin anew.

**Test.** `nor_does_it_hold_up_the_other_for_good_…` in `crates/dispatch/tests/gateway/open_draws.rs`.

**Still open.** The time never runs for a gateway that keeps asking for a lease and gets none, as when its link loses every second answer of the leader. It holds the others for as long as that lasts.
A busy one gives `unverified` answers after about 4 s, against promise O5. `known_issue_711_…`, in the same file, shows it. No fix was tried.
