# Bug 845: the last volunteer of a stage broke off answers when it left

**How it showed.** An independent tester gave Ctrl-C to a stage's last volunteer in a pool of two gateways. Its stream ended with "some stage has no volunteer", 8 times of 8. So did some when the last two left together, and an answer whose choices took turns. That breaks H7.

**Cause.** An idle gateway reported the leaver away, and the busy one then closed its attempts, as in [bug 844](bug-844-a-leaver-on-a-busy-stage.md). A choice that had yet to begin needed a new route, and a leaver gets none.
By reading, a slow stream could also be given up for its lag, since *another* stage had a choice.

**Fix.** That of bug 844 keeps the attempts. A gateway keeps the last of a stage at work while it is making any answer of several choices, and enrols it again if another gateway reports it away. So that this ends, it refuses new answers of that kind meanwhile.
"The last" now means that nobody else can work there, even if the roster already has it away. No attempt is given up for lag while a stage has no worker.

**Tests.** `tests/test_leaving.py`, and `a_slow_stream_is_not_taken_from_the_last_leaver_for_want_of_speed` in the dispatcher.

**Cost.** Those refusals, which are the 503 that would follow its leaving anyway. A leaver that is not the last does not stay for choices that have yet to begin: they wait for room like any new request.

**Checked independently.** Those rounds of bug 844 had 41 whole answers with several choices, and 65 refusals before any token. Leaving took at most 22 s. An election (bug 970) or a neighbour's death (bug 971) still broke the last leaver's stream.
