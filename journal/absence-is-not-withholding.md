# Absence is not withholding, and a term is served in `exact`

**The problem.** Half of an honest `q8` pool (the tiny model, 4 stages, 4 pipelines, 12 streams a second) lost power for 30 s. Then 41% of the earlier answers read `tainted`,
all eight volunteers were published as `stopped`, and a third of the later streams came in one lump. They were stopped even if they had lost nothing. An outside test found it.

Four separate rules took silence for guilt:

| rule | what it did to the honest |
| --- | --- |
| A recheck that ended without a tensor was final, after 22 s. | Any longer absence tainted, and published a stop. |
| After a stop, a past hop that both withheld while online tainted its answer. | Hops live in memory, so a power cut tainted some 400 undrawn answers for each volunteer. |
| A full check tainted if a tensor was not shown. | One lost disk at an end stage was enough ([bug 820](bugs/bug-820-a-check-took-absence-for-withholding.md)). |
| Streams through two neighbours that had both withheld waited for their audit. | Half of a stage's streams stopped streaming, for 2,150 requests. |

Reading turned up two more. With over 512 rechecks open, a missing tensor tainted at once, so a large cut skipped even the 22 s. And a hop in `exact` whose hash was the reference's
counted as unseen, so volunteers in `exact` were stopped for hops that had been proved right.

## The rule

It is in `recheck.rs` and `postponed.rs` in `crates/dispatch/src/audits/`. A hop is *withheld* only if everybody who could show it is there, and shows nothing. That taints only a drawn attempt.
Whatever else stays missing leaves its answer `unverified`. The term still begins with the first silence, so promise 2's count is as it was, and it is served in `exact`.

| option | why, or why not |
| --- | --- |
| Sync hops to disk | It wears out disks ([hops-in-memory.md](hops-in-memory.md)), and helps neither a lost disk nor an absence. Not built. |
| A longer recheck | Any limit is shorter than some outage. Not built. |
| Never taint or stop for silence | Promise 2 asks for both where a drawn tensor is withheld. |
| Let streams go, and leave the term in the volunteers' own class | A pair that cannot be kept apart could alter every stream for ever. |
| Have the judge order `exact` for such a term | Replaying an old log would then give another roster than its snapshot holds. The gateway reads the existing order `withheld` as `exact` instead. |
| Doubt a pair's past at once when it is away, and publish nothing | A 30 s outage would turn a week of answers `unverified`. Not built. |
| Never doubt it | A pair that is drawn could leave for good, and its wrong answers would stay `audited`. |
| **Wait for whoever is away, doubt its past after 10 minutes, and serve the term in `exact`** | Chosen. |

## Why no stream need wait

A hop in `exact` is judged from its input and its signed hash. If it passes, its output is known too, and that is the next hop's input. So a run of volunteers in their terms can hide
nothing, unless the one before the run withholds as well. Then that one gets a term, and the run is longer. It ends at the gateway, which holds the first input.

We first thought that the auditor did this already. It did within one auditor's stages, but the baton did not carry the inferred tensor. With a coarse first stage and
auditors that share the stages, the second of a pair at the handover could have altered every stream. The baton now carries it.

A pair could also play dead whenever it is asked. That leaves it in its term, and at its third return the excuse ends.

## Figures

The same cut on real processes, one run each, on three busy cores.

| | earlier answers `tainted` | `unverified` | published as `stopped` | later streams in one lump |
| --- | --- | --- | --- | --- |
| before, hops lost (the outside test's run) | 41% | | 8 | a third |
| now, hops lost | 0 of 261 | 98 | 8 | 0 of 324 |
| now, only away | 0 of 276 | 0 | 0 | 0 of 324 |
| now, hops lost, all in `exact` | 0 of 269 | 0 | 0 | 0 of 328 |
| now, hops lost, `exact` and `q8` mixed | 0 of 271 | 57 | 2 | 0 of 325 |

The price shows in the simulator: one pipeline of the tiny model in `q8`, 14,893 streams, and a pair that alters and withholds one in five but behaves in `exact`. In two runs each,
users got 2 and 2 altered answers while streams were held, and 28 and 14 now. But the pair then spoilt some 3,800 attempts, which were made again, and now spoils none in its terms.

In a drill on real processes (the tiny model, 1,010 streams), a pair that withheld and went on in its term was flagged after 12 and 9 requests. One that behaved there was stopped, and altered 2 of 447 hops.

**A wrong turn.** The look-back after a stop asked again for the drawn hop, and wrote its attempt off although it was tainted. No label changed, but the simulator then counted none of the pair's bad hops, which is how we saw it.

## What is left

- After a real loss of power, the answers that were under way through two such neighbours are tainted, and the two are published as `stopped`. Their attempts were broken off, so they are drawn, and a lost tensor cannot be told from a withheld one.
- That stop turns the pair's undrawn past `unverified`.
- A pair that was only away stays separated for 30 days. That costs no work, since nobody is kept from more than half of a stage.
- Waiting rechecks live in the gateway's memory. If it restarts meanwhile, the pair serves its whole term, the answer stays `unverified`, and [the start has its past doubted](checking-the-changed-tests.md).
