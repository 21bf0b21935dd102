# Bug 603: after a machine goes back whole, a taint reads `unverified` while its keepers are away

**How it showed.** In a copy of `tests/promises/labels.py` that puts disk and pin back together in every round. One auditor alone took a taint, and was away at the next start, which heard the other gateway and a verifier.
The receipt went from `tainted` to `unverified`. The fix of [bug 386](bug-386-a-machine-that-goes-back-whole.md) only keeps it from being `audited`, and its own test expects this, after a quorum too.

**Why it stayed open.** As [bug 500](bug-500-checked-again-after-a-verdict.md). That start has the same bits, and hears the same, as a sound one whose answer was never tainted. So both refuse, or neither does.
Every earlier receipt would get 503 after any restart, for as long as a keeper is down, against promise R11. Nothing is vouched for meanwhile, and the taint comes back with any keeper that has it.

**The argument was checked independently.** Those who took the taint and those whom the start hears have to overlap. R11 lets either be any set, even an empty one, so no choice of quorums does it.
Saying `unverified` until every keeper has the taint would never go back, but hides a known taint while any node is down, against R4. A counter that does not go back with the machine would end it, and a gateway has none. The same holds for bug 500.

**Fix.** Promise R11 gave way. Under [the rule for look-ups](../committed-labels.md) both sets are the ledger's majority, so they always overlap. A taint that no majority has is only a warning in a 503.

**Test.** `what_was_shown_stays_so_on_a_machine_that_goes_back_whole_…` in `crates/node/src/gateway/answers/tests.rs` tries every set of nodes before and after.
`test_a_machine_that_goes_back_whole_takes_back_no_taint_that_was_shown_whoever_is_away` in `tests/test_gateway_disks.py` does one with processes.

That order of faults is now left to [the simulation](../one-simulation.md), which catches the planted bug `ledger-forgets-answers-at-a-restart`.
