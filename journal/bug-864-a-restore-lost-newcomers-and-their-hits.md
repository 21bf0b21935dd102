# Bug 864: a restore dropped the hits that waited on newcomers

**How it showed.** An independent tester took a backup, had a volunteer join, killed all verifiers, and had the volunteer cheat and leave. After the runbook's restore there was no verdict and no case, and its earlier answers stayed `audited`.

**Cause.** Reports name volunteers by id. The restored ledger had never heard of that id, so it took out the hits, and the batch counted as saved. [Bug 862](bug-862-a-restore-expelled-newcomers.md) has the same root: the ledger alone knew whom it had admitted.

**Fix.** The verifiers sign each binding of an invitation to a key, a name and an id. Each gateway keeps them in its file `bindings`. Before any other report it gives the ledger those that it lacks, lowest id first.
The ledger takes them back as members that are away, under their old ids. So the hits count, and so do the hops among which they fell, whether or not the cheater returns.
Keeping only the hits, by key, was rejected: without the counts of hops a run looks shorter than it was, and could convict an honest volunteer.

- A hit is still checked against the member's key, so it falls on nobody else.
- No issuer's key makes such a signature.
- A binding that the ledger will not take is offered once for each change of the register, and holds nothing up.

**What is left.** If a gateway that has lost its disk too is started first, and enrols somebody, that one takes the next id. Its former holder then gets a new one, and its waiting hits are dropped as before. So the runbook says to start a gateway that has its disk first.

**Tests.** `test_hits_that_waited_flag_a_cheater_that_joined_since_the_backup_and_has_gone` in `tests/test_restore.py` fails without the fix. The last three tests in `crates/judge/tests/judge/vetting.rs` are of what the ledger takes back.
