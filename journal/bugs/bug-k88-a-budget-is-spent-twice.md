# K88: gateways that cannot reach each other each spend a whole budget

**Found by** the outside record, where a budget of 12 served 17. **Open.** No code was tried.

**Cause.** Each gateway counts by itself, and hears of the others' charges a second later, or never while they are cut off.

**Why it stays.** A gateway that hears neither its peer nor a majority cannot tell whether that peer is dead, or has just spent the budget. In the first history promise 4 has it serve, and in the second it should refuse.
Only a budget that is divided beforehand is safe in both. Then a dead gateway's part is out of reach, and a user with budget left is refused. [The other designs](../budgets.md) stop answers in an outage.

**Tests.** `known_issue_k88_…` in `crates/gateway/src/api/usage/mod.rs`, and `test_a_budget_is_spent_once` in `tests/test_known_issues.py`, are expected to fail.
