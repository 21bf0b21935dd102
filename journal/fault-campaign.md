# Random faults on real processes

Faults that we chose test what we had thought of. So `scripts/fault-campaign` draws them: one every 3 s on average, each lasting up to
5 s and free to overlap, on 48 volunteers, 5 verifiers, 2 gateways and 2 auditors at 120 requests a second. A new cheater starts every
15 s. Every check of [docs/drills.md](../crates/lab/docs/drills.md) that the run puts to the test has to hold.

## The campaign

No run failed, and none was repeated. The machine's 32 cores were shared with other work, at a load of 45 to 280.

| | seeds 1 to 8, `e4003ef` | seeds 9 to 16, `d957da9` |
| --- | --- | --- |
| faults | 1,011 | 1,026 |
| cut-off, kill, pause | 317, 177, 134 | 303, 171, 146 |
| wipe, rollback, full disk | 125, 117, 141 | 125, 120, 161 |
| requests answered | all 384,736 | all 383,467 |
| of those, marked unverified | 53,934 | 54,274 |
| wrong answers through honest routes, honest volunteers flagged, verdicts lost or reordered | 0 | 0 |
| cheaters flagged | all 192 | all 192 |
| most requests before a verdict (2,000 allowed) | 654 | 327 |
| times the leader was lost and a majority remained | 275 | 262 |
| verdicts could be read again after: median, longest (3 s allowed) | 1.29 s, 2.72 s | 1.27 s, 2.37 s |

Seeds 1 to 8 were run again at `69c02ff`, on a quiet machine. They made 1,011 faults, and all passed: all 384,736
requests answered, 192 cheaters flagged within 459 requests, and verdicts resumed within 1.63 s. So did `attacks`, `evasions`, `colluders`, `quirks`,
`faults`, `second-opinions` and all 30 in `scenarios/awkward`.

They were run once more after the last change to the nodes, at `4f63307`, and all passed: 1,011 faults, all 384,736 requests answered, 192 cheaters flagged within 467
requests, and verdicts resumed within 1.68 s. So did those scenarios, now with 31 awkward ones, and `wary-colluders` and `spooled-hits`.

Its client moves to the other gateway when one fails, but a refusal by a gateway that is well counts as a failure all the same. A kill
on one machine drops no unsynced write, so power cuts are not among these faults.

## Counting hits

That campaign has no hung disk and no slow link, and counts neither hits nor revocations. `tests/promises/campaign.py` does; its first lines say how. It needs root.

```sh
.venv/bin/python tests/promises/campaign.py
```

| seeds 1 to 5, on four shared cores | copies in the other gateway's memory | [copies on auditors' and gateways' disks](bugs/bug-304-hits-lived-on-one-disk.md) |
| --- | --- | --- |
| faults | 1,050, in 105 rounds, beside 90,838 requests | the same, beside 85,205 |
| kill, pause | 215, 79 | the same |
| links: cut, 100 kB/s with losses, 700 ms round trip | 94, 110, 104 | the same |
| disks: hung, full, old, empty, damaged | 210, 112, 48, 42, 36 | the same |
| the pool resumed unaided each time, after: median, longest | 0.4 s, 1.6 s | 0.8 s, 6.9 s |
| verdicts lost | 0 of 80 | 0 of 77 |
| revocations lost | 0 of 397 | 0 of 404 |
| hits of volunteers that were not yet flagged | 76, of which 7 were exposed | 82, of which 10 were exposed |
| hits lost | **3, all of them exposed** | **0** |
| hits that could not be counted, since their volunteers were flagged in the same round | 192 | 179 |

Each of the three planted faults is found. *Exposed* has the same meaning in both runs: it takes no account of the new copies.

In the first, seed 2 was run twice. The first time, the shell that had started it ended while all verifiers were paused, and they died. A stopped process of such a shell was then seen to get SIGHUP, and a running one not.

The second was run once, with a compiler on the same cores. Seeds 1 to 5 had 17, 16, 20, 15 and 14 hits, of which 2, 1, 3, 0 and 4 were exposed. Its longest wait was for volunteers to reach a gateway again.

The same seeds were run once more with the fixes of bugs 580 to 583, by somebody who had not written those of bug 304, with a compiler on the same cores. In 1,050 faults beside 86,049 requests,
none of 80 verdicts, 420 revocations and 76 hits was lost. Two hits were exposed, and 176 more could not be counted. The pool resumed unaided each time, after 1.1 s at the median and 5.9 s at most.

At 64fa60e, `--seeds 11 12 13 14 15` had 1,050 faults beside 94,001 requests, and lost none of 80 verdicts, 391 revocations and 89 hits. The pool resumed unaided each time, after 0.7 s at the median and 2.8 s at most.

Just before the fixes of bugs 580 to 583, at 71bfb4f, 14 of the 17 cases that first showed bugs 16 to 27 held, and none broke. Three proved nothing, since they rely on files that are gone or on an edited pool file:
those of bugs 24 and 25, and the volunteer's hung disk of bug 27. Their copies in `tests/test_hangs.py` passed with the fixes.

Earlier runs found two bugs. Before there were copies, 10 of 76 hits were lost. Pools that took up to 23 s to be ready led to bug 305.

## Random scenarios found more than random faults

The campaign varies the faults on one comfortable pool. `scripts/random-drills --first 1001 --count 60` varies the pool too. On
`96c014c`, 59 passed. Seed 1009 has two pipelines and no spares, and wipes all five verifiers before the first verdict. It led to three
bugs, and passed unchanged once they were mended.

| what was seen | cause | mend |
| --- | --- | --- |
| Every request failed once the verifiers were back. | With no verdict pinned they began a new ledger. The gateway took its empty roster, and volunteers say hello only when they dial. | The gateway hangs up on those whom the ledger has lost (`d6ee251`). |
| 57 requests failed while there was no majority. | Each pipeline had a cheater that spoilt every trip and could not yet be flagged. Retries went back and forth between the two. | A cheater with enough hits waiting for the ledger is rested (`a9b497a`). In `scenarios/awkward/no-clean-pipeline.toml`, 1,396 of 2,756 failed before, and none after. |
| Nothing: found by reading, on the way. | A new or restored ledger gives ids out again. Hits that had waited on a gateway's disk would have convicted whoever held the id now. | An exhibit counts only against the key that signed it (`93b0e67`). |

The last breaks promise 1, and no drill had come near it. On `d957da9` the scenarios `attacks`, `evasions`, `colluders`, `quirks` and
`faults`, and all 30 in `scenarios/awkward`, passed.

In both runs of `no-clean-pipeline.toml` before the mend, two honest neighbours of the last volunteer left in a stage also got no work for the
final 10 s. That was two more bugs: [no-neighbour-left.md](no-neighbour-left.md) and [slow-or-withheld.md](slow-or-withheld.md).

## Memory and disk

`scripts/levels`: 40 minutes at 200 requests a second, with churn, on `e4003ef`. The highest memory and disk of each role's largest process
in the 150 s before, in MiB:

| until | gateway | auditor | verifier | volunteer |
| --- | --- | --- | --- | --- |
| 150 s | 7.2, 0.7 | 3.0, 0 | 7.0, 2.5 | 3.8, 1.0 |
| 600 s | 9.2, 2.8 | 3.1, 0 | 13.3, 6.5 | 3.9, 0.8 |
| 1,200 s | 9.2, 3.6 | 3.2, 0 | 18.0, 7.6 | 3.9, 0.8 |
| 1,800 s | 9.2, 3.6 | 3.3, 0 | 17.5, 8.5 | 3.9, 0.8 |
| 2,400 s | 9.3, 3.6 | 3.3, 0 | 16.9, 8.5 | 4.0, 0.8 |

Receipts were kept for 10 minutes there. In a first run with the default hour, a gateway's disk grew by 0.7 MiB every 150 s to the end, as it
must until the hour is over. In that run a verifier's memory still crept, from 15.4 MiB to 16.2 in the second half. A verifier remembers a
volunteer that has left for a day, and no run was that long.
