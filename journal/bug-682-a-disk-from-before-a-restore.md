# Bug 682: one disk from before a restore stopped the ledger (partly fixed)

**How it showed.** In simulation, all five were restored, and later one came back with its disk from before. In 42 of 80 runs the ledger stopped, though no verdict was lost. In 11 more that verifier became the leader, with its old log.
After a restore that had two survivors and gave verdicts up, such a disk set off the stop of [bug 16](bug-16-pins-outvoted.md) in 12 of 160 runs.

**Cause.** A backup counts no starts, so restored replicas counted from one again. The old disk then knew of later starts than theirs, and so they took their own disks for the old ones.

**Fix.** A restored replica counts on from 2^20. Neither happened in the 80 runs then, and the stop came in 2 of the 160.

**Test.** `one_disk_from_before_a_restore_of_all_five_stops_nobody` in `crates/ledger/tests/schedules/pins.rs`. `a_newer_disk_that_is_found_while_a_restore_waits_still_wins` holds the other side.

**Cost.** A machine from before a restore now counts as old. If it has a verdict that the restore lost, and that no other pin named, it mostly stops only itself.

**What is left.**

- A second restore of all five counts from 2^20 again. `known_issue_one_disk_from_between_two_restores_…` shows it. A clock would tell the two apart, but the ledger trusts none. Restore again, without that disk.
- An old disk that has a verdict which was given up can still stop the leaders, even without its pin. It is likely that its log then ends later than theirs, so that it counts as caught up. The runbook's row for `holds a verdict` covers that.
  `known_issue_one_disk_from_before_verdicts_were_given_up_…` shows it. It has the holders go through elections that the survivors miss.
