# Bug 1000: a gateway that had been down gave a lost id away

**How it showed.** Found by an independent tester. A gateway missed a cheater's joining, and started first after a restore. An honest volunteer took the cheater's id, and the hits that waited at the other gateway were dropped.

**Cause.** A restored ledger gave out the very ids that it had lost.

**Fix.** It leaves them out, which is the second fix of [bug 864](bug-864-a-restore-lost-newcomers-and-their-hits.md). The tester's case then passed three times of three.

**Test.** `test_hits_that_waited_count_though_a_gateway_with_no_disk_enrols_somebody_first` in `tests/test_restore.py`.

That order of faults is now left to [the simulation](../one-simulation.md), which catches the planted bug `hits-by-ledgers-id`.
