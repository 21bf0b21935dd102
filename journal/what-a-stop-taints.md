# What a stop taints

**The problem.** A cheater that alters only far inputs is stopped, without blame. Only answers whose own hops were checked got tainted, and the look-back reaches 256 hops. In 4 of 31 runs of `attacks.far_inputs user`, up to 14 altered answers stayed `audited`.

| option | why, or why not |
| --- | --- |
| Recompute the whole window | Exact, but volunteers keep 512 hops, and a window has 1,850. |
| Taint every past answer, as a flag does | One user could taint an honest volunteer's whole history. |
| Taint only the answers of the users whose requests had hits | A cheater could alter others' answers first, and then have a user in league take the hits. |
| Taint the window before any stop | One stray far hit on an honest volunteer would taint 2,000 good answers. |
| **Taint from 2,150 requests before the case's first hit, if it has three hits** | Chosen, and the only one built. A window of promise 2 has three hits but for one chance in a million. |

The judge counts requests as they end for this, since a diluter could make 2,150 hops begun a matter of seconds. The span starts a minute early, for the gateways' clocks. Afterwards no altered answer was left untainted in 12 runs of 12.

The price is that whoever can frame a volunteer three times on far inputs taints some 2,000 good answers. It can do so once for each term. A [review](review-of-stops.md) then shortened the span.

## Open streams in `exact`

Since version 2 a stop makes every answer that began before it `unverified`. With two withholding pairs, [17 of 4,460](attacks-on-version-2.md#every-attack) answers were handed over so, where promise 4 allows 4.

| option | why, or why not |
| --- | --- |
| A bit in the receipt for a route in `exact` | A receipt is made at the first token, and the answer may later move to a coarse route. |
| No stop doubts an answer whose row says `exact` | One line. But a pair that quits before its first member is flagged would leave undrawn wrong answers `audited`, which are `unverified` today. |
| A bit in the row for "ended after the stop" | A second stop could not be told from the first. |
| **The row has the roster's version at the answer's end** | Chosen, and the only one built. It is stored only for an answer in `exact` that was open at a stop. |

Such an answer is drawn after the stop, and its audit asks no volunteer, so it is as good as one that began after it. Past answers, coarse ones and later stops are treated as before.
While an answer is open, its label now stays "not ended" through a stop, since `unverified` may rise only from that. The simulation has no stops, so this rests on a unit test, `tests/test_stop_in_exact.py` and the drills.
