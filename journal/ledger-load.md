# What goes through the log, and what gives way first

Every audit teaches a baseline or feeds a test, and those must survive crashes without counting twice. At 12,000 requests a second that is
2,100 audits a second, of eight hops each. Whatever goes through the log is synced on five disks.

## The options

`LOAD=4000,1200,2,30 cargo test --release -p hearthmesh --test ledger -- --ignored --nocapture` feeds five real verifiers what two
gateways would send them for 4,000 volunteers at 1,200 requests a second, for 30 s. Findings are made up, at their real sizes and rate.

| what is logged | cores at 4,000 volunteers | at 40,000 | saved after, at 40,000 (median) |
| --- | --- | --- | --- |
| Each audit as an entry (`FULL_BATCH_REPORTS` set to 1 in that test) | 0.77 | 1.46 | 1.8 s, and falling behind |
| Findings in batches, clean ones once a second (chosen) | 0.030 | 0.22 | 8 ms |

Both on `e5f4d93`, one run each. Two more were not built:

- **Only verdicts,** with the tests kept by gateways or by the leader. A crash would forget a cheater's hits and every baseline.
- **Gateways' progress too.** It comes at least four times a second from each, and is worthless a moment later. So the leader keeps it in
  memory; a new leader starts afresh, which can only hold trips back.

A hit does not wait for its batch. It carries its rows of tensors, so a verdict's evidence is a function of the log, and is on a majority's
disks as soon as the verdict is. During an outage a cheater makes thousands of hits, which then held up every other report; now only a few
of each are kept (`11b92a5`).

## Growth

The same command without `LOAD` runs these rows, with 1% of the pool convicted meanwhile. All five replicas share one machine and its disk.

| volunteers, requests a second | cores, all five | µs a request | batch saved: median, p99 | slowest lease | elections | snapshot, and its stall | memory | a wiped leader is back |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 4,000, idle | 0.008 | | | 3 ms | 0 | | 28 MiB | 0.4 s |
| 4,000, 1,200 | 0.024 | 20 | 8, 14 ms | 4 ms | 0 | | 34 MiB | 0.4 s |
| **40,000, 12,000** | **0.20** | 17 | 11, 127 ms | 129 ms | 0 | 18 MB, 155 ms | 246 MiB | 1.0 s |
| 40,000, 48,000 | 0.60 | 12 | 16, 296 ms | 154 ms | 0 | 19 MB, 101 ms | 254 MiB | 1.0 s |
| 40,000, 192,000 | 1.57 | 8 | 59, 576 ms | 109 ms | 0 | 22 MB, 106 ms | 311 MiB | 0.8 s |
| 400,000, 120,000 | 1.54 | 13 | 0.6, 4.3 s | 3.4 s | **5** | 157 MB, **901 ms** | 1,370 MiB | 6.1 s |

That is one run on `7401586`, on 32 cores under a load of 100 to 280 from other work, so the tails are pessimistic. In every row, batches were
saved again 1.2 to 1.6 s after the leader was killed.

**The size of the pool gives way first, not its traffic.** Sixteen times the target's requests cost the leader 0.4 of a core. But a replica
does nothing else while it copies the judge for a snapshot, at about 6 ms for each MB. At 400,000 volunteers that outlasts the 700 ms of a
gateway's lease and the 800 ms of a leader's, so results turn unverified and elections follow. In between we have not measured; by
proportion the limit is near 250,000. The mend would be to copy the judge in pieces. Next comes the roster, which a new gateway fetches
whole: 3 MB at 40,000, and at 400,000 32 MB, which is all but the largest frame that a verifier's link takes.

The replay leaves out public readers, whose cost is in [ledger-reads.md](ledger-reads.md), and wide-area delays.

## Levelling off

`LOAD=40000,12000,8,1200`, on `e5f4d93`, for the largest of the five:

| after | 90 s | 210 s | 450 s | 570 s | 870 s | 1,110 s |
| --- | --- | --- | --- | --- | --- | --- |
| own memory, MiB | 155 | 160 | 153 | 199 | 199 | 200 |
| database, MiB | 82 | 163 | 163 | 163 | 163 | 163 |

The replay has no churn. With churn the judge also keeps those who have left, for a day, and no more of them than are seated.
