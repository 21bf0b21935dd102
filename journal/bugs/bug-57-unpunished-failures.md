# Bug 57: three ways to fail cost nothing

**How it showed.** A volunteer that failed for free kept its seat, and the honest ones of its pipeline served none of 894 answers.

| trick | cause | fix |
| --- | --- | --- |
| the first stage reports a bad hop | [bug 54](bug-54-refusing-for-free.md) | the same |
| it sits on a step, keeps the trace waiting, and reports a failure once the attempt is closed | any word of the attempt voided the trace, though no session was left to act on it | only word that a session heard counts |
| it signs a NaN in a prompt's second chunk | the next stage's refusal overtook the first chunk, and was taken for that chunk's bad return | a refusal has all rows up to its step's end, so it is matched to its step by those, and is audited |

A fourth was found by reading: a later turn's first failure is excused, since a cache may be gone, and that also voided the trace. It is no longer excused once the step is late.
And a second link that replaces the first counts as hanging up, since the tickets of the first are then void.

**Tests.** `word_of_a_closed_attempt_is_not_heard` in `crates/node/src/gateway/core/flights.rs`. In `tests/test_hostile_volunteers.py`:
`test_one_that_fails_every_attempt_starves_nobody_in_its_pipeline` and `test_a_nan_in_a_later_chunk_is_audited_though_its_refusal_overtakes_the_first`.

**Cost.** None.

**Checked independently.** With the fixes taken out, `word_of_a_closed_attempt_is_not_heard` fails, and so does the new `a_later_turn_that_fails_once_it_is_late_is_not_excused`.
The case `redial` passes without the rule on second links, so `test_a_second_link_strands_the_attempts_of_the_first` was added to hold it.
The test of starving now asks for a third of each share in 25 s, as the original case did, and covers the NaN too.
