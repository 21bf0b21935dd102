# Bug 2660: a drill called right answers wrong if their users hung up

**Found by** an independent test of canaries, and by a rerun of K62's drill.

**How it showed.** In a pool of integers, 557 of 2,495 cancelled answers failed `right_answers`, and none of 32,435 others.

**Cause.** Only a stream's last chunk says `exact`, so the scorer held a cancelled one to floats. An excuse for the integers' token hid that until K111's fix took it away.

**Fix.** The scorer takes `exact` from the receipt, which it already read for the route. Such an answer must now be the reference's, token for token.

**Test.** `an_answer_in_integers_whose_user_hung_up_is_held_to_integers`. Without the fix 72 of its 188 answers were called wrong.
