# Bug 864: a restore dropped the hits that waited on newcomers

**How it showed.** An independent tester took a backup, had a volunteer join, killed all verifiers, and had the volunteer cheat and leave. After the runbook's restore there was no verdict and no case, and its earlier answers stayed `audited`.

**Cause.** Reports name volunteers by id. The restored ledger had never heard of that id, so it took out the hits, and the batch counted as saved. [Bug 862](bug-862-a-restore-expelled-newcomers.md) has the same root: the ledger alone knew whom it had admitted.

**Fix.** The verifiers sign each binding of an invitation to a key, a name and an id. Each gateway keeps them in its file `bindings`. Before any other report it gives the ledger those that it lacks, lowest id first.
The ledger takes them back as members that are away, under their old ids. So the hits count, and so do the hops among which they fell, whether or not the cheater returns.
Keeping only the hits, by key, was rejected: without the counts of hops a run looks shorter than it was, and could convict an honest volunteer.

- A hit is still checked against the member's key, so it falls on nobody else.
- No issuer's key makes such a signature.
- A binding that the ledger will not take is offered once for each change of the register, and holds nothing up.

**A gateway with no disk.** If one was started first, and enrolled somebody, that one took the next id, and the waiting hits of its former holder were dropped. This was found by reading, and then shown on real processes.

- A restored ledger now leaves out 4,096 ids, and gives each back only with a signed binding. It knows of a restore by the leap of the term in its log, so every replica leaves the gap at the same entry, a survivor too.
  Leaving it in the restored snapshot would have made that differ from a survivor's.
- The lost member may itself be back first, and then has a new id. So a gateway keeps the older binding until the ledger has it, and the ledger reads the old id as the new in later reports: in the counts of hops as in the hits.

**What those two fixes left,** until [volunteers were named by key](../naming-by-key.md). The runbook said to start a gateway that has its disk first, since one with none knows no lost binding.

- It gets its own waiting hits back from their copies, and may report them before the binding is back. Those are dropped. Holding them until every other gateway has spoken would hold up all its later reports, perhaps for good.
- It cannot tell a volunteer of bug 862 from a thief of the former issuer's key, and refuses it. Started again later, that volunteer is let in.
- An id can still be given out twice if over 4,096 joined since the backup, or if that backup is from before an earlier restore. No test shows that. The hits are then dropped as before, and fall on nobody else.

**Tests.** `test_hits_that_waited_flag_a_cheater_that_joined_since_the_backup_and_has_gone` in `tests/test_restore.py` fails without the fix. So do the two cases with a stranger of `test_hits_that_waited_count_though_a_gateway_with_no_disk_enrols_somebody_first`. Two more there, of a gateway with no disk that starts first, pass only with names by key. The last four tests in `crates/judge/tests/judge/vetting.rs` are of what the ledger took back under version 1, and `restores.rs` there is of today's rule.

**Checked independently.** With honest newcomers back first, only the cheater was flagged, in 4 of 4 runs. Replicas' backups were the same to the byte, through elections and a wiped replica. A pool that was never restored took back and flagged a forgotten member. The changed tests are as strict.
Bugs 1001, 1050 and 1051 were found so, and a second restore of one backup dropped hits in 2 of 2 runs where a gateway that had been down started first.
