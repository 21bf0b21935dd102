# Promises 1, 2 and 5 with drafts, the guard and two stages on a machine

**The problem.** The drills of two stages, of flipped bits and of drafts had not been run since all of that was built. And `flood` had been [undecided](one-floor.md#a-flood-and-the-cost-on-home-lines), with an interval that left out 0.5.

## The plan

This was committed before any run began. Each drill runs once, and is neither repeated nor lengthened, whatever it shows, unless the product changes.
`scenarios/canaries/flood.toml` runs for 1,600 s in place of 400, which should halve its interval, with the seed 7401. The others run as they are: `scenarios/canaries/drafts.toml`, `scenarios/language/split.toml` and `scenarios/language/flips.toml`. Each drill's own ruling counts.

Added after `drafts` had failed, and before the next run had a score: one control with the same program, scenario and seed, in which volunteers have two cores and all else two others. It is to tell whether volunteers felt the auditor through shared cores. The failure stands whatever it shows.
