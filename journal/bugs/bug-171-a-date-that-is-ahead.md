# Bug 171: a date that is ahead deletes a gateway's answer book

**How it showed.** In a record, a gateway's date was two days ahead for 6 s. Receipts that were seconds old said `expired` meanwhile. After its next restart, every earlier answer
that no verdict tainted was `unverified`, `checked` ones too. That breaks R10 and F3 of [the list](../../tests/promises/README.md).

**Cause.** `AnswerBook::window_start_ms` takes the retention window from the date alone, and `tidy` deletes what is older every 10 s. Any step of over an hour will do.

**Test.** `test_a_date_that_was_ahead_costs_no_receipt` in `tests/test_date_steps.py`. It passes with a step of 0.

**Fix.** The book goes on by the steady clock when the date steps (`answers/calendar.rs`). It dates answers by a new date once that has lasted a minute, and lets them go by it only after a whole retention window. It deletes nothing in its first ten minutes.

**Checked independently.** A wrong date at a start brought it back ([bug 213](bug-213-wrong-date-at-a-start.md)).
