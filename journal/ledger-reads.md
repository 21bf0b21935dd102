# Reads ask a majority; only leases trust a clock

Whatever one read returned, every later one must return, from any replica. Anyone may read, so reads must also be cheap to refuse or share.

## The options

Measured over HTTP at a follower of five, on loopback, for 8 s a row, on a busy machine. CPU is that of all five replicas.

| how a replica answers | right? | median | CPU a read |
| --- | --- | --- | --- |
| From its own state (timed on `/v1/replica`) | No: 918 of 1,000 schedules show a stale read (`--bug stale-read`) | 0.13 ms | 21 µs |
| From the leader's state, under a lease | Only if clocks keep pace through pauses; not built | | |
| By an entry in the log | Yes, but each public read would sync five disks; not built | | |
| The leader has a majority confirm it anew (chosen, `dafbf3f`) | Yes | 0.55 ms | 390 µs |
| The same with 64 readers, who share rounds | Yes | 7 to 8 ms | 76 to 98 µs |

Gateways' leases do rest on time. Those are renewed several times a second, and promise 4 gives them 2 s to lapse.

## Sparing the slower followers

openraft confirms a leader by a heartbeat to all four followers, though the quickest two decide. Two runs of each, one reader:

| heartbeats for reads go | CPU a read | bytes a read | p99 | reads a second |
| --- | --- | --- | --- | --- |
| to all | 707, 609 µs | 514 | 4, 5 ms | 1,042, 1,153 |
| to the slower two at most every 150 ms (`11cb90e`) | 407, 553 µs | 332 | **152, 150 ms** | 187, 196 |
| the same, but at once if one becomes a quick one (`def005a`) | 390, 381 µs | 321 | 5, 5 ms | 1,276, 1,347 |

The middle row was a mistake that no test saw, since its median was the best of the three. When two followers changed places, one was still
waiting as the other began to, and the read had no majority for 150 ms. It showed when we measured for this page.

## Reads across a change of leader

A read that had asked the old leader waited out its timeout, though a new one had been elected. It now gives up on that call as soon as its
replica learns of another leader (`ec2141d`, `b9b5c2d`). Both came of the runs on [separate machines](separate-machines.md).
