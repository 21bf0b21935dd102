# One simulator, and one set of rules

There were two simulators and two scorers. The pool's simulator had 3,550 lines, with one object, `World`, spread over nine files that imported each other in a
circle. `examples/schedules` had 2,100 more. [../docs/simulation.md](../crates/lab/docs/simulation.md) says what there is now.

## The schedules

They ran real Raft and redb under two state machines: a counter, and the real judge. To see what each half was for, we planted 14 bugs in the production code at
`33aabd5`, each behind an environment variable, and ran the old schedules and their rivals on each. A dash is a test that was not run.

| planted bug | old schedules | one test of the simulator | seven of the judge | real verifiers | model check |
| --- | --- | --- | --- | --- | --- |
| a batch counts twice | caught | caught | caught | - | - |
| a hit counts twice | caught | missed | caught | - | - |
| a hit counts against whoever has the id | caught | missed | missed | caught | - |
| a restored judge loses its batch numbers | caught | caught | missed | - | - |
| it loses baselines, hits, signs or quarantines (four bugs) | caught | caught | caught | - | - |
| the judge reads the clock | caught | caught | caught | - | - |
| a verdict takes one hit more, or one fewer (two bugs) | caught | missed | caught | - | - |
| a verifier ignores its snapshot | caught | missed | missed | caught | - |
| a read does not ask the leader | caught | missed | missed | caught | missed |
| a commit is not synced | caught | missed | missed | caught | missed |

The simulator's test is `no_single_fault_costs_an_answer_or_lets_a_cheater_through`, and the real verifiers are `--test ledger`.

| option | why, or why not |
| --- | --- |
| Put real Raft under the pool's simulator | Not built. It needs tokio's clock and a disk, and would cost 100 simulated days a database transaction for each batch. |
| Fold the schedules into the model check | Not built. That has no storage and no reads, and missed both bugs there. |
| Remove the schedules | No. We had expected only them to catch the last two bugs, and real verifiers caught both. But those cannot cut the power in mid-write or stage the named races, and the schedules found two real faults ([schedules.md](schedules.md)). |
| **Keep Raft's half beside the ledger, and remove the judge's** | Chosen (`9aa9326`). Another test catches each of the twelve bugs of the judge and the verifier. |

The 300 schedules that had the judge now carry commands of 8 kB, some of which make several verdicts, so that Raft still meets that load. One of the old known bugs,
a gateway that does not send a batch again, lay in the test's own gateway and so guarded no production code.

## The scorer

A drill keeps every exchange, and 100 days are ten billion of them, so the simulator cannot build a drill's record. The two share rules instead, each of which takes
counts or one hop at a time (`crates/lab/src/rules`).

The simulator's own rule for neighbours had divided their spoilt answers by the number of windows, so 2,001 in a row passed in any run of over 100,000 hops. The window
slides now (`33aabd5`). Sharing the rules nearly cost strictness too: the drill's rule calls promise 2 tested even if no bad request counted for it, which made four
awkward scenarios say "kept" where they had said "not tested". Comparing reports showed that, and the simulator keeps its stricter reading.

## The rewrite

A `Gateway` now owns its state and is handed the `Pool`, which is everything else (`e654854`). We ran 30 of the 31 files in `scenarios/awkward` twice each, with pooled
scores, before and after; `wide.toml` took too long on a shared machine. 26 gave the same reports, but for latencies, which are now binned more finely, and none differed in
a promise. `chain.toml` had changed with an earlier commit, and gave the same report just before and after this one. The other three have churn: a newcomer had come to apply in
the same batch as its leaver, which is kinder than life, and the old order was put back. Five files with real scores, and one run of the tiny model, gave the same reports too.

For 4,000 honest volunteers and 300 s, the rewrite took 15.3 s of CPU against 13.4 s, on a machine loaded to four times its cores. The share of the simulator's own functions in the profile did not grow, and inlining the hottest of them made no difference that we could measure.

The aim was 2,400 lines, and it is about 2,890. What is left is the model itself: going further means giving up real scores, pooled scores, or a kind of fault.

The examples `honest_cases`, `language_signs` and `most_damage`, which older entries cite, are gone; `83aca7f` has them.
