# 711. A lapsing lease prolonged a hold

**Seen** by an independent reader of the fix of [bug 37](bug-37-smaller-promises.md), and then in a test of the dispatcher; not on real processes. A gateway with no auditor holds settlement for 1 s or 10 s, and each lapse of its lease began that time anew.
One that lost most of the leader's answers, but was never given up, held the other gateways for good.

A first fix had the time stand still without a lease. Then it never ran for a gateway that kept asking for a lease and got none, as when its link loses every second answer of the leader.
A busy gateway beside it gave `unverified` answers after about 4 s, and for as long as that lasted, against promise O5.

**Fix.** The time begins when the leader says that another gateway has an auditor. A gateway with no lease does not wait at all, since it may not hear who is waiting: it reports its open draws as erased.
An outage of all auditors still costs nobody a try, with or without the ledger.

**Tests.** In `crates/dispatch/tests/gateway/open_draws.rs`: `nor_does_it_hold_up_the_other_for_good_…`, `nor_does_it_leave_the_others_answers_unverified_…`, `however_seldom_it_hears_…` and `an_outage_of_both_…`.

**Cost.** Honest volunteers lose a try, which is no quarantine, if their audit is open at a gateway that has neither a lease nor an auditor while another has one.

**What was left.** The hold then ended, but only after three answers of the leader: one tells of the other's auditor, one brings the roster that has the report, and one says that all have acted on it.
With answers over 0.9 s apart it lasted up to 11 s, and a busy gateway gave `unverified` answers from the fourth second on.

**Second fix.** A gateway that has open draws, no auditor and no lease asks for no lease, unless it has just heard that no other gateway has an auditor either. The leader gives it up after 2 s and hands its draws on, which takes no answer at all.
We had rejected this because it would slow every recovery after a lost answer. That was wrong: it need apply only to a gateway with no auditor, whose answers are `unverified` with or without a lease.
`however_seldom_it_hears_…` now allows no `unverified` answer for any gap from 0.1 to 4.5 s, at every phase. This was tested on the dispatcher and the clock, and not on real processes.

**Checked independently,** before the second fix. Beside a gateway that was cut off from its auditor, with five patterns of its link to the ledger, all 9,591 of the other's answers were `audited`. Losing single replies was not tried.
