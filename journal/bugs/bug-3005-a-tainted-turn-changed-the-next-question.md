# Bug 3005: after a taint, the chat page answered another question

**Found by** an independent test of the pages.

**How it showed.** A poem and a question about Italy were both tainted. Asking the second again gave a poem, marked `checked`.

**Cause.** A tainted answer was left out, and its question was joined to the next, so that roles would alternate. Models answer the first of two questions.

**Fix.** The turn is left out whole, and the next answer says so. Roles still alternate.

**Test.** `test_a_verdict_reaches_every_label_that_is_shown_and_later_questions`, which had demanded the joined question.

**Cost.** What a user said in that turn has to be said again.
