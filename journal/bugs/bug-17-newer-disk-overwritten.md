# Bug 17: old disks overwrote the one good one

**How it showed.** Four rolled-back verifiers elected a leader, which cut the fifth's log back when it joined. Nothing served again.

**Cause.** As in [bug 16](bug-16-pins-outvoted.md).

**Fix.** The four now wait. Even if their pins are gone too, the fifth takes nothing from a leader that lacks its own. After a restore of any backup on the four, the fifth wins.

**Test.** `four_that_went_back_…` in `crates/ledger/tests/schedules/pins.rs`. `verifiers_that_all_go_back_together_…` in `crates/lab/tests/ledger` used to wait for such a leader, and now asks that there be none.

**Cost.** Three or more disks that went back need the operator's restore, as three empty ones always did.

**Checked independently.** By reading; no fault was found. The test on real processes slept 3 s for an election. It now waits until each verifier logs that it has heard all the others in vain.
