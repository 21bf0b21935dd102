# Bug 304: a hit lived on one disk

**How it showed.** In 840 [random faults](fault-campaign.md#counting-hits), 10 hits that a gateway had found never reached the ledger. Each time that gateway had lost its disk, or had been killed before it could write.
A verdict that was earned in an outage went with them.

**Cause.** Until the ledger had a hit, the spool was its only copy.

**Fix.** Ten times a second, a gateway gives the others a copy of what waits in its spool. They hold it in memory, and it takes that back after a start.
The batches keep their numbers and the counts of hops that came before, so none counts twice, and no hit among too few hops. A MAC keeps a stolen gateway from forging them.

**Tests.** `test_hits_that_were_found_without_a_majority_outlive_the_disk_…` in `tests/test_outage.py`, and `copies_come_back_once_…` in `spool.rs`.

**Cost.** A new message between gateways, and up to 64 MiB of memory for each other gateway in an outage.

**What is left.** Hits are still lost with their gateway's disk if no other gateway could take a copy, or if those restart before the owner is back.
Copies end at 1,024 batches, at 64 MiB, and at the first batch over 12 MiB. The test's case `is down` shows the first, and is expected to fail. The cheater is then caught only by new hits.
In 1,050 faults since, 3 hits were lost where faults met both gateways.
