# K74, K75, K81, K83, K84 and 2254: what drills of canaries have not decided

**Found by** the red team's drills. Each is an AUC whose interval passed 0.52, or a case that nobody has scored. [The latest drills](../canary-drills.md#k74-to-k84-at-862ecad8) have the figures.

| bug | state |
| --- | --- |
| K74, K75, K81 | They did not show in drills that were large enough to decide. That does not rule out a fainter leak. |
| K83, K84 | Not run again: a gateway on all its cores, a large pool under faults, and a pool's first minute. |
| 2254 | A volunteer on an auditor's cores scored 0.527, presumably since a displaced answer slows it. No fix was tried. |

**None has a test in the suite.** To tell 0.52 from 0.50 takes some 8,700 canaries, and a smaller drill would pass or fail by chance.
