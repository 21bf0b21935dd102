# 711. A lapsing lease prolonged a hold

**Seen** by an independent reader of the fix of [bug 37](bug-37-smaller-promises.md), and then in a test of the dispatcher; not on real processes. A gateway with no auditor holds settlement for 1 s or 10 s, and each lapse of its lease began that time anew.
One that lost most of the leader's answers, but was never given up, held the other gateways for good.

A first fix had the time stand still without a lease. Then it never ran for a gateway that kept asking for a lease and got none, as when its link loses every second answer of the leader.
A busy gateway beside it gave `unverified` answers after about 4 s, and for as long as that lasted, against promise O5.

**Fix.** The time begins when the leader says that another gateway has an auditor. A gateway with no lease does not wait at all, since it may not hear who is waiting: it reports its open draws as erased.
An outage of all auditors still costs nobody a try, with or without the ledger.

**Tests.** In `crates/dispatch/tests/gateway/open_draws.rs`: `nor_does_it_hold_up_the_other_for_good_…`, `nor_does_it_leave_the_others_answers_unverified_…`, `however_seldom_it_hears_…` and `an_outage_of_both_…`.

**Cost.** Honest volunteers lose a try, which is no quarantine, if their audit is open at a gateway that has neither a lease nor an auditor while another has one.

**Still open.** The hold now ends, but only after three answers of the leader: one tells of the other's auditor, one brings the roster that has the report, and one says that all have acted on it.
If one answer comes in 0.9 s or less, no answer of the other gateway is `unverified`. If they are further apart, it holds for up to about 11 s, and a busy gateway gives `unverified` answers from the fourth second on. `known_issue_711_…` shows that.
To report without the first answer would cost tries in every outage of both ledger and auditors. To stop asking for a lease, so that the leader hands the draws on, would slow every recovery after one lost answer. Neither was built.

**Checked independently.** Beside a gateway that was cut off from its auditor, with five patterns of its link to the ledger, all 9,591 of the other's answers were `audited`. Losing single replies was not tried.
