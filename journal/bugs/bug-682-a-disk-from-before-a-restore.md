# Bug 682: one disk from before a restore stopped the ledger

**How it showed.** In simulation, all five were restored, and later one came back with its disk from before. In 42 of 80 runs the ledger stopped, though no verdict was lost. In 11 more that verifier became the leader, with its old log.
After a restore that had two survivors and gave verdicts up, such a disk set off the stop of [bug 16](bug-16-pins-outvoted.md) in 12 of 160 runs.

**Cause.** A backup counts no starts, so restored replicas counted from one again. The old disk then knew of later starts than theirs, and so they took their own disks for the old ones.

**Fix.** A restored replica counts on from 2^20. Neither happened in the 80 runs then, and the stop came in 2 of the 160.

**Test.** `one_disk_from_before_a_restore_of_all_five_stops_nobody` in `crates/ledger/tests/schedules/pins.rs`. `a_newer_disk_that_is_found_while_a_restore_waits_still_wins` holds the other side.

**Cost.** A machine from before a restore now counts as old. If it has a verdict that the restore lost, and that no other pin named, it mostly stops only itself.

## The rest

An independent tester had found two more cases, and the author a third while testing their fix.

| how it showed | cause | fix |
| --- | --- | --- |
| A disk from between two restores of all five stopped the ledger. | Both restores counted from 2^20. | A restored replica counts its starts on from 2^20 plus the date, in milliseconds. |
| A disk with a verdict that was given up stopped the leaders. | Its log ended in a later term than theirs, so it counted as caught up. | Terms leap in the same way. |
| So did such a disk if it had a snapshot and no pin, in about a quarter of the runs. | Raft takes all that is applied to be in the leader's log. It went on from the old state with the new entries, and pinned the old chain. | A replica stops if a current leader's entries differ from those that it has applied, which its snapshot [now lists](bug-16-pins-outvoted.md). Within promise 3 none do. |

Nothing saved rests on the clock: a higher count or term is always safe. If a later restore has an earlier date, a disk from between the two can still stop the ledger.

The runbook gave a verdict up by emptying its holder's directory. That leaves no sign that the loss was accepted, so the old disk's return looks just like bug 16, and must stop the ledger. The runbook now restores that one verifier.

**Tests.** `one_disk_from_between_two_restores_…` and `one_disk_from_before_verdicts_were_given_up_…` were known issues. The first passed on 1,000 seeds, and `tests/test_saved.py` has it on real processes.
`a_disk_from_a_history_that_a_restore_gave_up_…` passed on 2,000 seeds (`SCHEDULES=0..2000`), with one, three or five restored. `a_disk_from_a_history_that_was_lost_misleads_nobody` has the emptied directory.

**One failure, in some 27,000 schedules,** of `a_disk_from_a_history_…` was very likely [bug 930](bug-930-an-old-disk-won-every-election.md). Its message was not kept, and a seed repeats exactly only in a build with `--cfg tokio_unstable`.
One schedule in 36 has three lost verdicts, two new ones, no repeats and no pin. With those draws forced, 5 of 3,750 saved nothing in time without that bug's fix, and none of 8,750 with it.

**Checked independently.** Four partial restores, with clocks that were off by -50 to +10 years, were each followed by an old and an empty disk, and lost nothing.
A disk with another chain showed [bug 930](bug-930-an-old-disk-won-every-election.md). The changed tests are as strict.
