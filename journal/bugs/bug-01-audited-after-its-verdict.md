# Bug 1: a flagged cheater's answer was handed over as `audited`

**How it showed.** With no fault, long answers ended up to 35 s after the verdict on their volunteer, wrong and `audited`, while their receipts said `tainted`.

**Cause.** A response took its label from a flag of its own, and never asked the answer book.

**Fix.** Every label comes from `AnswerBook::describe`, and a response's is taken as its last part is written. The book hears of flags with the roster, and reads the verdicts every second.
An unstreamed answer that is tainted at its end is made again, up to six times, under a new receipt. One with `check` is not, since its user asked for the check's result.

**Test.** `test_after_a_verdict_a_stream_ends_tainted_and_an_unseen_answer_is_made_again` in `tests/test_labels.py`.

**Cost.** Any response may now say `tainted` or `checked`. Each gateway reads the ledger once a second.

**Checked independently.** By reading, with the tests that its fix changed. Nothing was found.
