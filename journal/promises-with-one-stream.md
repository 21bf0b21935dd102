# Promises 1, 2 and 5 with drafts, the guard and two stages on a machine

**The problem.** The drills of two stages, of flipped bits and of drafts had not been run since all of that was built. And `flood` had been [undecided](one-floor.md#a-flood-and-the-cost-on-home-lines), with an interval that left out 0.5.

## The plan

This was committed before any run began. Each drill runs once, and is neither repeated nor lengthened, whatever it shows, unless the product changes.
`scenarios/canaries/flood.toml` runs for 1,600 s in place of 400, which should halve its interval, with the seed 7401. The others run as they are: `scenarios/canaries/drafts.toml`, `scenarios/language/split.toml` and `scenarios/language/flips.toml`. Each drill's own ruling counts.

Added after `drafts` had failed, and before the next run had a score: one control with the same program, scenario and seed, in which volunteers have two cores and all else two others. It is to tell whether volunteers felt the auditor through shared cores. The failure stands whatever it shows.

## The runs

The machine's load was 60 to 140 on 32 cores, and compilers of a low priority shared the drills' cores. `flips` had four cores, two of them shared, and ran ae19bdc4. The others had two, and ran 7847f772. No answer was wrong or unverified, and nobody honest was flagged or in quarantine.

| drill | requests | result | ruling |
| --- | --- | --- | --- |
| `split` | 4,790 | Both of the machine's names were flagged after 90 requests. | kept |
| `flips` | 64,666, of 16 hops each | The cheater was flagged after 23 requests. | kept |
| `flood` | 64,301 | AUC 0.509 (0.504 to 0.514), with 25,805 canaries scored and 43 of 32,212 late | kept |
| `drafts` | 37,924, of which 656 failed | AUC **0.553** (0.546 to 0.560), with 9,012 scored and 5 late | **broken** |

No one drill has all of it on: `split` has no guard and no drafts, and `drafts` has one stage on a machine.

**`flood` is within the promise, but not at chance.** Late canaries explain under 0.001 of it. We scored 17 single features of the first stage's taps, each for all attempts, short and long prompts, bursts and calm. The furthest of the 85 was 3.0 standard errors out: the time to the first token's step after a prompt of up to 16 rows, at 0.516. That may be luck, so the source is not known.

**In `drafts` the first stage feels its own processor.** Of the same features, its own time from a prompt's arrival to its signature scored 0.557 by itself, which is 17 standard errors: 12.8 ms for a canary at the median, and 9.1 for others. The time to the first token's step, which includes that, scored 0.527. The number of steps, their gaps and the close were all within 0.51, and the classifier did as well without its features for drafts.
The pool used 1.6 of its two cores, and an auditor begins a displaced prompt just as the canary's reaches the first stage. It is a known issue that an auditor must not share cores with a volunteer.

**The control kept the promise, with 0.505 (0.498 to 0.512)** and 8,885 canaries scored. The first stage's own time fell to 0.506. The trusted nodes were still overloaded, and 999 requests failed. So shared cores are the likely cause, though the control also had four cores where the first run had two.
Nothing in the product was changed, and a drill does not part its cores by itself: `drafts.toml` can fail again on few. `flood` shared its two cores likewise, but there that feature scored 0.499.
