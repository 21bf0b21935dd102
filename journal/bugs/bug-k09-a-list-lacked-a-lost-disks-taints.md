# Bug K9: a user's list of tainted answers lacked what a gateway's lost disk held (partly fixed)

**Found by** the project's own list of limits.

**How it showed.** After a gateway lost its disk, its tainted answers were in no list and no stream, though each receipt read `tainted`. They were also missing while it was down.

**Cause.** Only that gateway's index said which answers were a user's.

**Fix.** Each gateway also keeps the lines of the one before it in the pool file, and lists from both. It asks for each change, and moves on only once that is on its disk. Whenever either starts or may have lost a line, each reads all that it should have from the other. So disks can be lost one after another, and a verdict that comes after the loss is covered too.

| the other way | why not |
| --- | --- |
| Put each answer's user and route in the ledger. | Some 100 bytes for each answer, where it has under two bits now. |
| Put only tainted answers there. | A verdict taints past answers, whose disk may be gone by then. |
| Hand an answer over only once it is copied. | Every answer would wait for another gateway's disk. |

**Tests.** Two in `tests/test_lists.py`, and `lines_outlive_every_disk_in_turn_…` in `crates/gateway/src/answers/index/copies.rs`.

**Cost.** Each index is twice as large, and takes up to ten more syncs a second. At each start a gateway and its two neighbours send each other the whole window. A list looks each answer up twice.

**What is left.** A pool with one gateway has no copies, which has a test that is expected to fail. Nor has a gateway whose next is down. A crash can cost the last tenth of a second, so the list still says `complete: false` after one.

**For one gateway a fix is possible, and was not built.** Auditors could keep the copies, with the same code: `Index` would move to `host`, and pages would cross the outboxes' links both ways. It was weighed on paper only:

- Each auditor would take the gateway's whole window on its disk, with up to ten syncs a second beside its audits.
- An auditor whose threads hang has to answer every call at once, or its gateway closes the link and begins its watch anew. A page can wait 5 s for a scan.
- An auditor's thief could read whose each receipt is, and plant lines in users' lists.

Meanwhile no list is wrong: it says `complete: false`, and each receipt reads `tainted`.
