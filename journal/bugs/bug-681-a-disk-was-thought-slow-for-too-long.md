# Bug 681: disks that were quick again elected nobody for up to 13 s

**How it showed.** In simulation, after every disk had been slow or hung for two writes in a row. Promise 4 allows 5 s. One hung write alone did no harm.

**Cause.** Since [bug 562](bug-562-no-leader-on-slow-disks.md), a replica that has voted waits for three of its own writes. It took their time from the last two, and wrote nothing while it waited.

**Fix.** While it waits, it times an idle disk again each second.

**Test.** `disks_that_were_slow_or_hung_elect_a_leader_soon_after_…` in `crates/ledger/tests/schedules/pins.rs`.

**Cost.** None on quick disks. At 2.5 s for each write, the slowest of 40 first saves after a leader's death took the time of 17 writes, up from 10.

**Checked independently.** After repeated hangs of every disk for 2.5 to 4 s, and a leader's death, reads were back within 0.5 s, five times.
