# 29. A cheater on far inputs, or in few conversations, was only stopped

**Seen.** A cheater wrecked 120 of 120 streams whose input an accomplice had moved far from the reference's, and was never flagged. Nor was one whose bad hops were the turns of a few conversations.

**Cause.** A hit on a far input was no evidence, since an honest kernel could be framed there. All hits on one KV cache count as one, and a cache could be handed on any number of times before its first audit.

**Fix.** Honest volunteers [sign no hit](bug-28-framed-volunteers.md), so every hit counts, at an honest rate of 10⁻⁸. Far hits, the stalemate, their stops and the auditors' second pass are deleted.

Hits on one cache must still count as one, since one flipped bit spoils all later turns. So gateways hand on at most 5 unsettled turns through a volunteer, none through one in quarantine
until it has passed, and each turn only once. A window then needs 19 + 5 bad hops where it needed 24, so the draw stays at 20.8% ([the proof](../../crates/judge/docs/statistics.md#later-turns)).

**Tests.** `tests/test_shelter.py`; `a_hit_is_evidence_whatever_an_earlier_stage_has_made_of_its_input` in `crates/node/tests/auditor.rs`; the last three in `crates/dispatch/tests/gateway/turns.rs`.

**Cost.** Beyond those 5, a turn that follows at once on the last waits up to 1 s for it to settle, and is then replayed. A volunteer may notice from that that it is in quarantine.
Findings, orders and the judge's state have new formats.

**Checked independently.** Reading Lemma 4 against the dispatcher found no way to put more bad hops on one cache. But [an echo opened no case](bug-220-an-echo-opened-no-case.md).
`campaign edge --cheaters 2000 --veteran-pools 0` missed none, and took 823 requests at most. `campaign colluders --pairs 100` flagged or parted every pair but one, which pushed on 5% and only side by side; before the fix it was two. Pairs were not compared one by one.
`faults --count 12`, `splits --gangs 2` and `signs --cheaters 20 --pools 1` met their targets too, and no honest volunteer was flagged in any. `scripts/every-attack`, `honest-days` and `loose-budget` were not run.
