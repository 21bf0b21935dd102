# The promises on separate machines

On one machine a kill loses nothing that the kernel has taken, a partition is our own code holding frames, and a round trip is free. So
we ran the pool on 14 virtual machines, twice over: once to find faults, and again after mending them.

## The first runs

Their logs and figures were lost before they were written up. What is left is the commits that came of them.

| what was wrong | the mend |
| --- | --- |
| A read kept waiting on a leader that was cut off, after the next had been elected. | `ec2141d`, `b9b5c2d` |
| A leader that had to resign waited out an election timeout. | `b9b5c2d` |
| After an outage a gateway sent its backlog one batch to a round trip, most of it hits that no verdict needed. | `11b92a5` |
| One batch from a gateway whose clock was ahead stopped the judge's time until that date. | `a7bde64` |
| A gateway that was cut from the leader alone lost its lease, though it reached a majority. | `9d11041`, then `f153b84` |

## The second runs

All on `a9b497a`, at 200 requests a second. These four are all that we made, and none broke a promise that it tested.

| site | machines | round trips, each with up to 10 ms of jitter |
| --- | --- | --- |
| east | verifiers 0 and 1, a gateway, an auditor | 80 ms to west, 140 ms to south |
| west | verifiers 2 and 3, a gateway, an auditor | 110 ms to south |
| south | verifier 4 | |
| homes | four for the volunteers | 30 ms among them, 40 ms to east, 60 ms to west |
| users | one for the clients, which no fault touched | none added |

A partition drops packets without a word. A power cut kills the programs without closing their connections, and drops what they had not
synced. In runs 1, 2 and 4 a file that was written without `fsync` lay beside each data directory, and came back short from power cuts.

| run | faults |
| --- | --- |
| 1. `separate-machines.toml` | Each verifier cut off in turn; no majority for 14 s; east cut from the other sites; a one-way partition; a wiped disk. Power cut on all five verifiers at once, on a gateway, on both auditors, on a quarter of the volunteers, and on all nine trusted machines together. |
| 2. `spooled-hits.toml` | No majority for 35 s, and both gateways' power cut in the middle of it. Then power cut on all five verifiers. |
| 3. the cheaters of `tests/scenarios/partitions.toml` | Gateways cut from two verifiers, from all, and from the auditors; an auditor cut from the volunteers; no majority for 20 s; one-way and site partitions; power cut on all five verifiers. A verdict saved on three, one of them rolled back, the other two cut off. |
| 4. `separate-machines.toml`, with 1% of every node's packets lost and the verifiers' disks held to 300 operations a second | Power cut on all five verifiers three times, once with a disk wiped; no majority for 40 s; each pair of verifiers cut off; east frozen; east's and west's power cut; a quarter of the volunteers cut off. |

| run | requests | failed | wrong | unverified | cheaters flagged | most requests to a verdict | honest flagged | longest wait for verdicts after losing a verifier |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 59,934 | 1,835 | 0 | 7,125 | 16 of 16 | 384 | 0 | 1.90 s |
| 2 | 27,858 | 666 | 0 | 7,296 | 6 of 7 | 152 | 0 | |
| 3 | 50,159 | 0 | 0 | 12,305 | 8 of 8 | 183 | 0 | not measured |
| 4 | 59,934 | 0 | 0 | 11,795 | 16 of 16 | 175 | 0 | 2.01 s |

- **No read ever showed fewer or other verdicts** than an earlier one, and all evidence passed its offline check.
- **Requests failed only while both gateways were without power,** or within half a second of that.
- **Run 2's cheater that went free** altered 13 hops in its 14 s, where promise 2 starts at 93. All 13 answers were delivered, so no
  escrow began: it looks never to have been drawn, which has a chance of 11%. The other cheater of that outage was drawn. Its hits outlived
  the gateways' power cut, and it was flagged 1.0 s after the majority was back.
- **In run 3,** the last `audited` answer came 1.55 s after a majority was lost (2 s are allowed), and 20,762 of 20,762 answers were audited
  from 5 s after each fault.
- **A gateway's loss is what users feel.** p99 went from 0.23 to 1.33 s when one lost power in run 1, since clients wait a second for it.

## What these runs do not show

- In run 3 the two verifiers that the gateways were cut from happened not to include the leader, either time. Only tests on one machine
  show that a follower passes calls on.
- Nothing watched for a process that ended unasked; no log holds a panic. Canary secrecy, colluders and skewed clocks were not tested.
- The machines were virtual, so no disk tore a block. The [simulated disks](../crates/ledger/docs/rejoining.md#how-it-is-tested) do.

## To repeat them

Make a pool with `hearthmesh init`, and start its trusted nodes as [docs/operating.md](../docs/operating.md) says. For runs 1, 2 and 4:

```sh
hearthmesh remote-drill cast scenarios/separate-machines.toml --dir pool --hosts IP,IP,IP,IP   # prints each volunteer's command
hearthmesh remote-drill load scenarios/separate-machines.toml --dir pool                       # cause the faults meanwhile
hearthmesh remote-drill judge scenarios/separate-machines.toml --dir pool --faults faults.json
```

We gave each fault, and its undoing, the time at which its command was sent. `remote-drill` knows only whole nodes being cut off, so run 3
went through `tests/machines.py`, which understands partial partitions; its scenario is that file without the `fault` tables.
