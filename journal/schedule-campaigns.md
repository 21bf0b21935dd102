# The long campaigns of random schedules

What the two campaigns were when they were last run in full, and what they found. The commands are those of that time.

One campaign has real Raft under the real judge, and no traffic; the other has the real dispatcher and traffic, and models Raft. [Drills](../crates/lab/docs/drills.md) have it all, on real processes.

**The ledger's** runs the real replicas, openraft, redb and the judge included, on simulated disks and links. A schedule has 5 seats (or 1, 3, 4 or 7), two gateways, two readers, and eight
overlapping faults: kills, pauses, power cuts in mid-write, partitions of one or both ways, lost, late and doubled messages, full and slow disks, and
empty, old, torn or rotten ones, one at a time.

The gateways send batches about 16 volunteers, again after each timeout, and at times along with saved ones. The findings are a real auditor's, of really signed hops. Eight volunteers
leave their bounds and one pushes inside its own, each from a random moment. Of the honest, two have a hit fewer than convicts, one is framed, and one is
charged with another key's hits. Beside the judge runs a counter, which makes a verdict of every command. The readers' record must show:

- no verdict lost, reverted, reordered or counted twice, and no evidence lost or failing its offline check;
- nobody honest flagged, and each cheater flagged once three of its hits are saved;
- at every read, a judge that is the same to the bit as one that never crashed and had each batch once;
- within 5 s of the last fault, a new verdict saved and every replica answering.

```sh
SCHEDULES=0..100000 cargo test --release -p hearthmesh-ledger --test schedules random -- --nocapture
```

| on | judge | faults | disks lost | commands saved | reads | cheaters flagged | any of the first three broken | not back to normal in 5 s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `e004e4b` | no | 800,000 | 137,903 | 2,170,093 | 3,003,373 | | 0 | 0 |
| `a9b497a` | no | 800,000 | 138,188 | 2,210,503 | 3,307,005 | | 0 | **1** |
| `4bdbb75` | yes | 799,984 | 138,310 | 2,376,508 | 3,636,632 | 524,596 | 0 | **2** |
| `50643df` | yes | 800,000 | 138,695 | 2,380,641 | 3,637,717 | 525,115 | 0 | 0 |
| `50643df` | no | 800,000 | 139,002 | 2,388,408 | 3,646,309 | | 0 | 0 |

On `50643df`, recovery takes 0.7 s at the median and 4.46 s at worst. The three misses had two causes, both since mended: [schedules.md](schedules.md). A schedule may end before its last cheaters have three
hits saved, so fewer than nine are flagged in each.

| bug put back (`--count 500 --bug …`, on `4bdbb75`) | schedules that fail |
| --- | --- |
| `answer-before-sync` | 35 |
| `vote-with-empty-disk` | the run aborts; one seed at a time and without the judge, 166 of 1,000 failed or aborted on an earlier commit |
| `stale-read` | 458 |
| `double-count` | 362 |
| `forgotten-promise` | 0; only its named test and the model check catch it |
| `batch-counts-twice` | 497 |
| `batch-not-sent-again` | 500 |
| `stale-snapshot` | 424 |
| `blame-by-id` | 491 |

**The pool's** runs the real dispatcher and judge, with Raft modelled as "is there a leader". It has 32 volunteers, four of which alter 5% of
their hops by 1.05 times the bound. A fault of any kind that drills know hits some role every 2.5 s on average, until the last cheater is flagged
(after 20 s of traffic, on average) and for 35 s more. It checks promises 1, 2 and 4, and that a judge restored from a snapshot and the log
is the same to the bit. Scores are drawn from a stock of real hops; only `--real` computes each audited hop, and checks answers.

```sh
cargo run --release -p hearthmesh-campaigns -- faults --count 100000                      # 40 core-minutes
cargo run --release -p hearthmesh-campaigns -- faults --count 5000 --first 100000 --real
```

| on `e5f4d93` | faults | requests | cheaters flagged | most requests to a verdict | honest flagged | restored judges that differed | wrong answers |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 100,000 schedules | 2,174,730 | 121,032,760 | 400,000 of 400,000 | 808 | 0 | 0 of 613,455 | not checked |
| 5,000 with `--real` | 108,717 | 6,074,602 | 20,000 of 20,000 | 839 | 0 | 0 of 30,534 | 0 of 194,928 |

In the 100,000, 0.14% of requests failed; these faults can take both gateways at once.

The simulator moves no bytes between nodes, so only drills can catch a gateway that hands out a wrong answer.
