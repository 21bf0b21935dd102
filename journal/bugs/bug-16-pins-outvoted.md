# Bug 16: pins showed a loss, and were outvoted

**How it showed.** Two verifiers' disks went back, and their pins showed it. With two that had been down they elected a leader, which showed no verdict 1 and then saved another. A restore with lagging survivors did the same.

**Cause.** A pin shut only its own replica's reads. That replica still testified as whole, voted and acknowledged.

**Fix.** A replica that is short of its pin says so in its testimony, counts as an empty disk, and founds nothing. Every replica refuses a candidate or a leader until that says that it holds the replica's pin. A pin now names an entry of the log too, since after a restart a candidate may hold a verdict only there.

**Test.** `crates/ledger/tests/schedules/pins.rs`, with rollbacks, wipes and restores of any number of disks; `what_a_majority_has_pinned_…` in `crates/ledger/tests/model.rs`, which fails without the rule. `test_the_runbooks_restore_…` in `tests/test_saved.py` has the restore on real processes, where the bug showed only if a survivor was elected.

**Cost.** An election can take one more round trip. The pin file and the verifiers' messages have changed.

A restored replica also waits while even one pin names a verdict that nobody has. It hears every seat anyway, and the operator is there to delete that pin. `one_pin_alone_stops_a_restore_…` was a known issue until then.

**One whole verifier now stops the other four.** If a verdict's other two holders went back with their pins, the four went on even once the third was up, though the loss could then be seen.
Now a leader that is refused for a pin asks whether that peer's database holds it too. If so, and a majority then confirms the leader, and its log lacks the pinned entry, it stops until it is restarted. So does the next, which leaves no majority.
Within promise 3 that cannot happen. `the_four_stop_once_the_third_holder_is_back_…` shows it, and `a_machine_that_is_known_to_be_old_…` the limit.
It costs this: if verdicts were given up without a restore, a disk from before can stop the pool again ([bug 682](bug-682-a-disk-from-before-a-restore.md)).

**Also once they have compacted their logs.** The four then could not tell whether they had ever had the pinned entry, and went on. Now a snapshot lists the last entry of each past leader (`crates/ledger/src/storage/lineage.rs`), which tells who wrote every entry.
`four_that_have_compacted_their_logs_stop_…` was a known issue until then, and passed on 1,000 seeds. Snapshots and backups have a new format.

**What verifiers alone cannot see.**

- While the third holder is down, the four see just what four sound ones see, and promise 3 has those serve; so no rule can close that. Each leader also serves for the round trips that it takes to ask.
- A pin without its database stops only its own verifier. A signature would not help: the checksum already rules out damage, and a pin from before a restore was signed too ([bug 22](bug-22-leader-that-cannot-serve.md)).
- If the holders had an election that the other two missed, the four can elect the same leader in the same term. Their log then seems to have the pinned entry, as if one verifier had computed a wrong verdict, and that must not stop the pool.
  To tell the two apart, a pin would have to name a hash of all commands so far, and the four would have to keep that hash for every entry, for ever.
- A snapshot forgets all but the last 65,536 leaders.

**Checked independently.** The rules for pins were read against restarts, snapshots and one lost disk, and no fault was found. A second check found that a restore could do better, as above.
The model check pins at the moment of a commit, but a replica pins just after it applies, so disks that are all lost in between leave no sign.

A third check read the rule for restores, and found no fault. `verifiers_that_all_go_back_together_…` now waits for each replica to say that it gives up, in place of 3 s, and looks at all three: it is as strict.
A third check ran the stop and both of the runbook's ways out on real processes, and they worked. It found the changed `known_issue_two_machines_…` as strict as before.
In simulation it found [680](bug-680-one-pin-stopped-the-leaders.md) and [682](bug-682-a-disk-from-before-a-restore.md).

**Checked independently.** After four verifiers had gone back and held six elections, the holder's return stopped the ledger. Compacted logs ran only in simulation.

## Gateways as witnesses

Both cases above are ones where the verifiers lack a fact that somebody else has: that a reader was shown the verdict. So each gateway keeps a verifier's signed and dated head, and shows it each second. A replica that lacks it after a linearizable read stops.
That needs no entry of the log, so a repeated election does not hide the loss. It also tells a lost verdict from one that a single machine miscomputed and showed to nobody.

| option | why not |
| --- | --- |
| The gateway refuses, and the verifiers go on | They would save other verdicts in the place of the lost one, and show those to their own readers. |
| An unsigned head | A thief of one gateway's key could stop the ledger. |
| The public checkpoint, which has no date | After a restore that gave verdicts up, any gateway's old disk would stop the pool again, as in [bug 682](bug-682-a-disk-from-before-a-restore.md). A restore counts terms on from its date, so a dated head shows whether one came since. |
| A random leap of the term at each start, so that no election repeats | Not built. It would unseat a sound leader at each restart of a follower, and leaves the first case as it is. |

**Cost.** One more linearizable read a second for each gateway, and one small write for each verdict.

**What is left** is a limit of the fault model, in `docs/limits.md`: every machine that knew of the verdict, gateways included, is down or has gone back. A gateway learns of a verdict up to a second late, and the verifiers answer their own readers until the first witness is heard.

**Tests.** The five with `witness` in their names in `crates/ledger/tests/schedules/pins.rs`; two of them are the former known issues, on 20 and 200 seeds. `test_verifiers_that_all_went_back_whole_…` in `tests/test_starts.py` has real processes, and the restore that ends the stop.
