# Raft from openraft, on one redb file

The ledger needs consensus, and a disk format that survives power cuts and shows rot. Neither is this project's own idea, so both come from
crates (`dafbf3f`). The starting design named openraft 0.10 and redb. **We built no rival to either, so there is no race to report;** what
follows is what we asked of them, and what it took to get it.

## openraft

It takes its storage, its network and its clock from the caller. That has paid twice: the [rejoin protocol](rejoining.md) wraps it without
a fork, and the same replicas run in virtual time, at about 24 ms of CPU for a schedule of eight faults.

| setting | why |
| --- | --- |
| followers may come back with a shorter log | They do. The floor and the tally make that safe. |
| no leadership resumed from disk | The disk may be old. |
| pre-vote | A replica that was cut off unseats nobody when it returns. |
| a leader without a majority falls silent | Or a deaf one would never be replaced. |
| heartbeats every 200 ms | Five idle replicas then take 0.008 of a core in all, and a lost leader is replaced in 1.2 to 1.6 s. |

The starting design says never to reuse a node's id for a new disk. We do reuse it. A new id needs somebody who knows that the disk is new,
and nobody knows that of a rollback. So a seat is an id for good, and incarnations beside Raft tell its lives apart. The price is that the
number of seats is fixed when the pool is founded.

## redb

Vote, log, snapshot, verdicts and evidence share one file, and one queue feeds it. Whatever has queued up goes in one synced transaction. So
the disk always holds some earlier state of the memory, and no order between files has to be got right. Every start checks every page; a
file that fails is set aside, and the replica rejoins as if wiped. openraft's own storage suite passes on it.

| choice | the other way | why not that |
| --- | --- | --- |
| The judge lives in memory, and is rebuilt from a snapshot and the log | Write its tables with each batch | A batch touches thousands of baselines at random, and a crash between log and tables could count it twice. |
| A snapshot names its verdicts by the chain's head | It holds them | Every snapshot would copy all evidence ever saved. |
| Compact when the log has grown by the size of the judge | Every so many entries | At 40,000 volunteers the judge is 18 MB; this keeps snapshots under half of all writing. |
| A failed write ends the replica's life, and it starts again | Retry the write | After a failed sync nobody knows what the disk holds. A start already copes with that. |

These four were argued, not measured against each other.

## What it costs

- **The file is several times its contents.** redb copies on write, and the snapshot is one large value: 163 MiB for a judge of about 20 MB.
  It does level off ([ledger-load.md](ledger-load.md)).
- **Taking a snapshot stops the replica.** That is what gives way first as the pool grows.
