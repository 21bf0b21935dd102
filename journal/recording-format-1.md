# Recording format 1 before changing it

**Problem.** ca79087a counts as released, so what it stored has to open in every later release. `formats/1` held one verifier's disk. A gateway's book, pin, spool and bindings,
the keepers' copies, a backup and receipts were in no sample, and the fixes of the label bugs were about to change most of them.

## Options

| option | why not |
| --- | --- |
| Build ca79087a in CI, and run it live | It adds a second release build (2 minutes on 32 cores), needs the history in every clone, and stops working when that commit no longer compiles. |
| A sample of each file, with a Rust test of each reader | It shows that bytes parse. It cannot show that a receipt keeps its label, which depends on five files at three nodes. |
| **Whole folders of a stopped pool, started again by the test** | Chosen. 91 KB for the stand-in and 2.6 MB for the tiny model, nearly all of it random weights. Both run in 15 s. |

**What is expected is what ca79087a itself shows** when it is started on the same folders, and not what users were told while it ran. The two differ: a restart or a restore turns
some `audited` answers `unverified` (38 of the stand-in's 48 answers around the restore). With the labels of hand-over as the oracle, the old program would have failed its own test.

The history has a replaced issuer, a flag, a revoked token, a backup, a newcomer after it, a restore, an outage that ends, a gateway's new key, and an outage that lasts.
In the last, two cheaters leave hits waiting: 40 spooled batches at one gateway, which must flag their volunteer, and one hit at the other, which must count exactly once,
although an auditor and the first gateway hold copies of it. The samples have 140 and 134 receipts, with all four labels, and 10 and 13 answers that a gateway computed.

## Traps

- **Dates.** Receipts last an hour, and operators' tokens expire. So the test sets every process's date to that of the recording, through `tests/promises/machine.c`.
- **Addresses.** The pool file is signed, so the sample's loopback address is fixed. Two runs on one machine take turns at a lock.
- **A wrong guess:** that a cheater which has joined gets work. With two volunteers at one stage and three at the other, the last is a spare, and 120 s of requests never went through it.
  The recorder now stops the honest volunteer first.
- **A volunteer's hops in memory** are behind a link to `/dev/shm`. They are left out, as after a reboot.

## Not covered

A verifier's own compacted log (it takes some 66,000 requests), though the restored disks and the backup hold snapshots in the same encoding. A published stop: that is in the older sample, `pool.tar.xz`.
An upgrade of a pool that is under load at the moment it stops.
