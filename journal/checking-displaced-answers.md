# Checking a displaced answer

## The problem

When a canary takes a request's place, auditors compute the user's answer, or the gateway does for the stand-in. Its check recomputed only the canary, and then called the answer `checked`. So that label could rest on one computation, and one flipped bit went unseen. A review found this by reading. A test now shows it: it has the computing process round upwards for one answer, and the released program calls that `checked`.

An answer of which only some choices were displaced even turned `checked` when its other choices were drawn.

## The design

The gateway keeps the tokens that the reference was given, and a hash of the rows that tokens were picked from. A check has them computed again as one prompt. If the rows differ, a third computation with no cache decides, and the answer is tainted if that differs too.

A user who waits for each check sends the next request when it ends, and volunteers see that. So the check must take no longer than a real answer's.

| option | what speaks against it |
| --- | --- |
| Compute it again when the session has ended | The canary's own audit runs just then, so on one busy auditor the check takes twice a real one's time. |
| The plain call for a reference's output | It has no cache, so a later turn would cost its whole conversation, where a real one costs its new rows. |
| Compute every displaced answer twice, in a second cache | It doubles auditors' memory for those, and such steps hold up the probes that set the floor. |
| **Begin as soon as the reference has written the answer, through the cache of audits** | Chosen. The floor allows the reference twice its time, so there is as long again before the canary ends, and one prompt is quicker than the same rows one by one. |

That is argued, and not measured: no drill of canaries has users who ask for checks. A check that is asked for later begins then. On a coarse route it runs beside the canary's own check, and may end later than a real one's for that.

## Tests

`test_a_check_finds_a_displaced_answer_that_was_computed_wrongly` and `test_each_turn_of_a_displaced_conversation_passes_its_check` in `tests/test_displaced.py`.
