# Bug 2214: after `change-model`, honest answers were said to differ

**Found by** an independent test of the operator's tools.

**How it showed.** Checked answers of the old model compared as `differs`.

**Cause.** A comparison runs the present model, and nothing records when an earlier one was served.

**Fix.** In a pool that has changed its model, an answer that differs and whose `created` is before this gateway's start gets the error `model_changed`.

**Test.** `test_an_answer_of_an_earlier_model_is_not_said_to_differ`.

**Cost.** After a later restart, a tampered answer of the present model gets that error too. It says that the answer is not the present model's.
