# Bug 304: a hit lived on one disk

**How it showed.** In 840 [random faults](fault-campaign.md#counting-hits), 10 hits that a gateway had found never reached the ledger. Each time that gateway had lost its disk, or had been killed before it could write.
A verdict that was earned in an outage went with them.

**Cause.** Until the ledger had a hit, the spool was its only copy.

**First fix, now replaced.** The other gateways held copies in memory, made ten times a second. In 1,050 faults, 3 hits were still lost where faults met both gateways.

**Fix.** Every auditor and every other gateway keeps a copy of what waits in a gateway's spool (`spool_copies.rs`), and the gateway takes that back after a start (`gateway/core/copies.rs`).

- A hit is copied at once, even while the gateway's own disk hangs. A keeper has it in memory first, and one thread syncs it, so no call waits for a disk.
- Batches keep their numbers and the counts of hops that came before, so none counts twice, and no hit among too few hops.
- The ledger ignores a batch after a later one. So a gateway that finds a damaged batch asks the keepers first, for at most 5 s once it has a majority.
- Copies are encrypted and bear a MAC. They go in pieces of 32 KiB, so that a large hit holds up no ping on a slow link.

**Tests.** In `tests/test_outage.py`: `…_outlive_the_disk_of_their_gateway`, `…_if_one_other_disk_is_left` and `test_each_hit_counts_once_…`; and those in `spool_copies.rs`.
The campaign's planted fault `spool` now takes the copies away too, and the test of lost hits in `tests/test_shelter.py` keeps its auditor from taking any.
The same 1,050 faults now [lose none](fault-campaign.md#counting-hits) of 82 hits.

**Cost.** Each hit is sent to every keeper. A keeper holds up to 64 MiB for each gateway, in memory and on disk, and the gateway as much again in memory.

**Still open.** A hit is lost if its gateway's disk and every copy are, or if that disk fails before any keeper could be reached. Copies end at 64 MiB or 4,096 pieces.
A keeper that is away for those 5 s, or a stolen one that gives back only the later batches, can have the earlier ones ignored. A gateway whose key was replaced cannot read its copies,
as `test_hits_outlive_the_disk_and_the_key_of_their_gateway` shows. No fix was tried for these.

**Checked independently.** On real processes, a keeper gave each copy 300 times, gave one gateway's copies to the other, could not read its disk, or went back to copies that were already saved, while the gateway lost its disk four times.
Where the count could be read it was exact, and otherwise the cheater was flagged. Missing files did lose hits: [bug 471](bug-471-a-missing-batch-was-overtaken.md). A keeper with a file that it cannot read keeps nothing until that is removed, and only logs a warning.
The changed tests were read, not run: the one in `tests/test_shelter.py` and the planted `spool` keep every assertion, and `is down` now has to pass, but with the other cases' 5 s before the kill and 30 s for the verdict where it had 0 s and 3 s, so it does not show that an auditor gets its copy at once.
