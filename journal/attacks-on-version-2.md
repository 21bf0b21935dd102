# Every attack and the red team, on version 2

Checked independently, on real processes of one busy machine. Each drill's length and seed were fixed beforehand, and every run is here.
**Every cheater that altered enough was caught in time, nobody honest was flagged, and promise 5 held in crowds. A stop broke promise 4's 99.9%, which is mended in `exact` only.**
The runs on 61ac7cd8, the final code, were made by the author of that fix.

## Every attack

`scripts/every-attack` had 21 cases, all in coarse classes. It now has 31 more in `exact`, the default. They add drafts, spoilt prefixes, later turns, neighbours that cheat together, cells, and hops that are signed among decoys.
Most runs had `--brief`, which ends a drill 5 s after its last flag.

| code | model, and requests a second | cases | held | most requests to a flag |
| --- | --- | --- | --- | --- |
| before the floor's changes | tiny, 100 | 21 coarse | 21 | 326 |
| the same | tiny, 100 | 29 in `exact` | 26 | 425 |
| fb2ac83b, at full length | tiny, 100 | the three that had failed | 0 | 388 |
| abae312e | tiny, 35 | 31 in `exact` | 29 | 334 |
| abae312e | SmolLM2-135M, 8 | 3 in `exact` | 3 | 269 |
| 9baa7885 | tiny, 80 | 31 in `exact` | 29 | 310 |
| 9baa7885 | tiny, 80 | 21 coarse | 21 | 313 |
| the fix for stops, at full length | tiny, 80 | the two that had failed | 2 | 208 |
| 61ac7cd8, with those two at full length | tiny, 80 | 31 in `exact` | 31 | 347 |
| 61ac7cd8 | tiny, 80 | 21 coarse | 21 | 395 |

- **`exact-one-value`** failed through the lab's fault. Its push was lost in rounding to 8 bits, so cheaters altered at most 3 hops of 2,250. That is mended, and the two below are the only later failures.
- **`exact-pair-withhold` and `exact-drafts-pair`** failed. All four cheaters were flagged, but at full length 17 and 5 of 4,460 answers were handed over as `unverified`, where 4 are allowed.

**The cause.** One that withholds right behind a cheater is stopped, and a stop doubted every answer that began before it, open streams too. On a route in `exact` that doubt is needless, since its audit asks no volunteer.
`tests/test_stop_in_exact.py` shows it with streams that nobody altered. Since [the fix](what-a-stop-taints.md#open-streams-in-exact) it passes. Open coarse answers are still doubted.

**Shared links and several stages** had met cheaters only in the judge's own tests. In `tests/test_cheaters_on_a_link.py` machines join a second cell with the stock program, and swap it for a cheater with the same keys.
One that cheats in one of its two stages loses both, and both cells warn of answers through either name. Three flagged keys close the link, and its honest machine serves on.

## Promise 5

One run each, of the files in `scenarios/canaries/`, with 30% of canaries. The AUC is the highest of those that decide, with its 95% margin. The promise allows 0.52.
The runs that are undecided here were [decided later](two-faint-leaks.md).

| scenario | code | cores | AUC | late canaries | requests that failed |
| --- | --- | --- | --- | --- | --- |
| `drafts` | before the floor's changes | 3, shared | 0.500 ± 0.007 | 15 of 12,289 | 2,557 of 42,359 |
| `drafts` | fb2ac83b | 2, shared | 0.503 ± 0.007 | 0 of 11,223 | 5,852 of 42,359 |
| `drafts-integers` | abae312e | 2 | 0.515 ± 0.007, undecided | 2 of 10,530 | 0 of 35,319 |
| `crowd`: bursts of 360 streams | f5ce9f42 | 3, shared | 0.506 ± 0.007 | 522 of 10,765 | 0 of 36,090 |
| `crowd` | abae312e | 2 | 0.505 ± 0.007 | 299 of 10,810 | 0 of 36,090 |
| `crowd` | 9baa7885 | 3 | 0.512 ± 0.007 | 595 of 10,730 | 0 of 36,090 |
| `crowd-long`: some 350 streams all the time | fb2ac83b | 3, shared | 0.525 ± 0.027, undecided | 0 of 1,067 | 0 of 3,626 |
| `short-prefix` | fb2ac83b | 3 | 0.513 ± 0.012, undecided | 4 of 4,146 | 0 of 13,572 |
| `short-turns`, seed 7101 | 61ac7cd8 | 6, shared | 0.504 ± 0.007 | 169 of 10,645 attempts | 4,658 of 36,140 |

**`short-turns` was overloaded,** beside the schedules on a starved machine. Its median answer took 8 s, which can hide a leak of timing, so it proves less than its margin says.
Four runs of 15 s afterwards, of the final programs and of c8121b9f's in turn, each answered all 1,401 requests with about the same processor time.

**Both runs of `drafts` were overloaded.** Their median answers took 10 and 13 s, and 129 and 40 requests heard nothing for 30 s, which fails `one_answer_or_error` and is a known issue of gateways that lack processors.
A session that waits for its floor sends no drafts, so those runs had fewer than they should; how many was not counted. `drafts-integers` was added for that, but its drafts are all right: the tiny model cannot be converted to W4, which was the first plan.

**`drafts-integers` shows a faint leak again.** Its interval leaves out 0.5 and takes in 0.52. Alone, its kinds of feature score: arrival 0.509, guesses 0.508, sizes 0.505, steps 0.499, source 0.498.

**In `crowd`, 3 to 6% of canaries are late,** with either floor. That is more than the 0.02 that the promise allows, so there it rests on the classifier alone. The bursts saturate the drill's cores.

**Where the [earlier 0.517](drafts.md#canaries) may have come from.** `red-team --taps DIR --parts` now scores each kind of feature alone. In both runs guesses and rewinds gave at most 0.504 ± 0.007.
The one feature that keeps coming first is the time that the volunteer itself takes for the first step: 0.507 and 0.513 in `drafts`, and 0.510 in the first `crowd`, with nothing held out.
In a drill, the auditor begins a displaced answer just then, on the same cores. A volunteer at home shares none with it. That is an inference: no drill gave auditors cores of their own.

The 8 requests that [once failed](declared-prefixes.md#the-promises) in `short-prefix` did not fail again, with the same traffic on cores that no build shared. Their cause is still not shown.

## What reading found

No hole was found in batch signatures, the auditors' cache of prefixes, the uses of a link, or the floor's rests. Two weaknesses break no promise, and neither was drilled.

- A canary copies only the whole pages of a declared prefix. Real prompts all go on with the rest of it, so any stage can tell canaries by content.
- A volunteer that says it holds a prefix, and then does not answer the call to begin with it, costs each such request a second and a whole prompt. The failure is held against no stage.

## Not covered

Gemma, a GPU, the usual 2% of canaries, wrong drafts on a pool with room, and a crowd of thousands. The classifier still sees neither `is_replay` nor a hop's place in its batch.
The rule for a lone session's lower floor was not drilled.
