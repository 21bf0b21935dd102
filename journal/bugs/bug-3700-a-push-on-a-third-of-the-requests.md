# Bug 3700: a push on a third of the requests earns no term

**Found by** the first whole run of `scripts/every-attack`, in its case `wary-only-replays`. **Open.** It needs a pool that allows coarse classes.

**How it shows.** Three `q8` volunteers hand no cache to later turns, push each replay one way at half of the bound, and behave in `exact`. The script demands a quarantine within 2,000 requests.

| at 7847f772, one run each | in quarantine after | hops pushed by one that never was |
| --- | --- | --- |
| SmolLM2-135M | 988, never, never | 805 of 1,986 |
| `tiny` | 1,525, 1,527, never | 560 of 1,780 |
| `tiny`, with no replays: a random 37% are pushed | never, never, never | 788 to 852 of 2,191 |

No answer was wrong by the scorer's measure, and the drills themselves passed: the promises name only a push on every request.

**Cause.** It is not [bug 2042](bug-2042-a-pusher-hid-in-replays.md) again, since the last row has no replays and does no better. The case was meant as a steady push, but the replays that follow a refusal are only some 40% of such a volunteer's hops.
On a language model the sign of direction gives odds of at most 4, since honest errors may have half of their square along one line. A real push gets about 2.5, and an honest hop next to nothing. At a stake of 0.4 that gains only from about half of the hops on.

| option | why not |
| --- | --- |
| A lower stake | With odds of 2.5, none gains below 40%. |
| Higher odds for a hop that is nearly all along the line | It needs a measured tail of honest cosines on real models, and new rules for the log. Not tried. |
| A sign of its own for replays | Pushing on any other third would pass as before. |
| Change the case | It shows a true limit, and stays. So the script exits with 1. |

**Test.** `known_issue_3700_…` in `crates/judge/tests/judge/signs.rs` is expected to fail.
