# Bug K9: a user's list of tainted answers lacked what a gateway's lost disk held

**Found by** the project's own list of limits.

**How it showed.** After a gateway lost its disk, its tainted answers were in no list and no stream, though each receipt read `tainted`. They were also missing while it was down.

**Cause.** Only that gateway's index said which answers were a user's.

**Fix.** Each gateway also keeps the lines of the one before it in the pool file, and lists from both. It asks for each change, and moves on only once that is on its disk. Whenever either starts or may have lost a line, each reads all that it should have from the other. So disks can be lost one after another, and a verdict that comes after the loss is covered too.

| the other way | why not |
| --- | --- |
| Put each answer's user and route in the ledger. | Some 100 bytes for each answer, where it has under two bits now. |
| Put only tainted answers there. | A verdict taints past answers, whose disk may be gone by then. |
| Hand an answer over only once it is copied. | Every answer would wait for another gateway's disk. |

**Tests.** Two in `tests/test_lists.py`, and `rows_outlive_every_disk_in_turn_…` in `crates/host/src/copies/tests.rs`.

**Cost.** Each index is twice as large, and takes up to ten more syncs a second. At each start a gateway and its two neighbours send each other the whole window. A list looks each answer up twice.

**The rest.** That first fix left a pool with one gateway without copies. Such a gateway now copies to the last verifier, and the copying has been rebuilt: see [copied tables](../copied-tables.md). A loss now takes two faults, or is a crash's last tenth of a second, and the list says `complete: false` after either.
