# Bug 304: a hit lived on one disk

**How it showed.** In 840 [random faults](../fault-campaign.md#counting-hits), 10 hits that a gateway had found never reached the ledger. Each time that gateway had lost its disk, or had been killed before it could write.
A verdict that was earned in an outage went with them.

**Cause.** Until the ledger had a hit, the spool was its only copy.

**First fix, now replaced.** The other gateways held copies in memory, made ten times a second. In 1,050 faults, 3 hits were still lost where faults met both gateways.

**Fix.** Every auditor and every other gateway keeps a copy of what waits in a gateway's spool (`spool_copies.rs`), and the gateway takes that back after a start (`gateway/core/copies.rs`).

- A hit is copied at once, even while the gateway's own disk hangs. A keeper has it in memory first, and one thread syncs it, so no call waits for a disk.
- Batches keep their numbers and the counts of hops that came before, so none counts twice, and no hit among too few hops.
- Copies are encrypted and bear a MAC. They go in pieces of 32 KiB, so that a large hit holds up no ping on a slow link.

**What that left, and its fix.** Three ways still lost hits.

- *The ledger ignored a batch after a later one,* so a keeper that was away for some seconds, or gave back only the later batches, lost the earlier ones. Now a batch names the last before it that must not be lost,
  and the judge remembers the gaps (`crates/judge/src/applied.rs`). No gateway waits for a keeper any more. A hit that overtakes other batches [brings their count of hops along](../../crates/judge/docs/statistics.md#2-promise-1).
- *Only the gateway's own key opened its copies.* Now a secret does that follows from the root key, and [outlasts `rotate` by a week](bug-582-a-replaced-key-spoke-through-a-keeper.md). The thief of the old key may have left copies, so one that could never be saved is left out.
- *A keeper with a file that it could not read kept nothing.* Now each piece stands alone. Such a file is left there and tried again, and once it is read, its owner is made to ask for it.

**Tests.** In `tests/test_outage.py`: `…_outlive_the_disk_of_their_gateway`, `…_if_one_other_disk_is_left`, `test_each_hit_counts_once_…`, `…_after_later_ones_are_saved`, `…_and_the_key_of_their_gateway` and `…_that_it_cannot_read`.
Also `crates/judge/tests/judge/replicas.rs`, and those in `spool.rs` and `spool_copies.rs`.
The campaign's planted fault `spool` now takes the copies away too, and the test of lost hits in `tests/test_shelter.py` makes them useless to its gateway.
With copies, the same 1,050 faults [lost none](../fault-campaign.md#counting-hits) of 82 hits. After the three later fixes, `tests/promises/campaign.py --seeds 3 4` lost none in 420 faults, and `--plant spool` still shows.

**Cost.** Each hit is sent to every keeper. A keeper holds up to 64 MiB for each gateway, in memory and on disk, and the gateway as much again in memory. An idle keeper is called every 2 s.
Key files have a third line. Hops that an overtaking hit brought along count twice if their own batch comes after all.

**What is left.** A hit is lost if its gateway's disk and every copy are, or if that disk fails before any keeper could be reached. Copies end at 64 MiB or 4,096 pieces.

**Checked independently,** before those three fixes. On real processes, a keeper gave each copy 300 times, gave one gateway's copies to the other, could not read its disk, or went back to copies that were already saved, while the gateway lost its disk four times.
Where the count could be read it was exact, and otherwise the cheater was flagged. Missing files did lose hits: [bug 471](bug-471-a-missing-batch-was-overtaken.md).
Two tests had become weaker, and are as strict as before again: `is down` has 0 s before the kill and 3 s for the verdict, and `test_each_hit_counts_once_…` takes no verdict for a count.

**Checked independently** after them, by reading and in the judge. That found bugs [580](bug-580-overtaking-hits-were-diluted.md), [581](bug-581-a-sequel-overtook-its-silence.md), [582](bug-582-a-replaced-key-spoke-through-a-keeper.md)
and [583](bug-583-an-earlier-commits-folder.md), but no way to count a hit twice or among too few hops. The changed tests are as strict, and the new Rust tests fail with their rules taken out.
