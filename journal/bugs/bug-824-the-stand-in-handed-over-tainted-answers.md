# Bug 824: the stand-in handed over answers that it knew to be tainted

**How it showed.** Found by an independent tester. With 16 clients and four cheaters being flagged, 6 and 11 of 400 answers came as `tainted`. That label was true, but an answer that nobody has seen is to be made again.

**Cause.** Only a language model's answers were asked, at their end, whether they were still fit. A stand-in's that waited for one audit was released when that passed, though a verdict had come meanwhile.

**Fix.** Both ask.

**Test.** `test_the_stand_in_makes_an_answer_again_if_a_verdict_comes_while_it_is_being_made` in `tests/test_labels.py`.

**Cost.** Such an answer takes twice as long.

**Checked independently.** Its test failed 6 of 6 times before the fix, and passed 6 of 6 after. Under cheaters and outages no request failed, and 1 answer of 2,600 came `tainted`.
