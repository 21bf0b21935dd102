# Bug 172: tainted answers of a time when the date was behind are in no list

**How it showed.** In a record, a gateway's date was two days behind for 4 s. Of the answers that ended meanwhile, 21 later said `tainted`, and were missing from `/v1/tainted`,
which claimed to be complete for their time. That breaks R9 and R12 of [the list](../../tests/promises/README.md).

**Cause,** by reading. An answer's `ended_ms` is the date, so it seems to lie before the retention window, and `AnswerBook::tainted` leaves it out. Its serial, which never goes back, is not consulted there.

**Test.** `test_a_tainted_answer_of_a_time_when_the_date_was_behind_is_listed` in `tests/test_date_steps.py`. It passes with a step of 0.

**Fix.** That of [bug 171](bug-171-a-date-that-is-ahead.md). A date that stays behind for a whole retention window is believed, and its answers are then listed under that date.

**Checked independently.** A wrong date at a start brought it back ([bug 213](bug-213-wrong-date-at-a-start.md)).
