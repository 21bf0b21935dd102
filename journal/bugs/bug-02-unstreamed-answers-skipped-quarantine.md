# Bug 2: unstreamed answers skipped a quarantine

**How it showed.** Wrong unstreamed answers were handed over 22 s into their volunteer's quarantine.

**Cause.** A session releases tokens to the response's buffer as they come, and counted them as read, so no gate applied at its end.

**Fix.** Before an unstreamed answer is closed, `Dispatcher::release_of` is asked about every attempt of every choice. It waits for the audits of hops in quarantine, and is made again unless they pass.
Holding all tokens in the session would have been shorter, but would restart a long answer at every lost volunteer, and miss a choice that had ended before the quarantine.

**Test.** `test_an_unseen_answer_waits_for_a_quarantine_that_began_while_it_was_being_made` in `tests/test_labels.py`, and `unseen_tokens_wait_for_a_quarantine_that_began_after_their_attempt_had_ended`.

**Cost.** Such an answer takes an audit longer, or twice as long.

**Checked independently.** By reading, with the tests that its fix changed. Nothing was found.
