# Bug 213: a date that was wrong at a start, or for over a minute, cost receipts

**How it showed.** Bugs 171 and 172 came back when the gateway *started* with the wrong date. If that was ahead, fresh receipts said `expired`, and a gateway that had lost its disk
threw away the taints that the ledger gave back. If it was behind, the list after a lost disk said `"complete": true`. By reading: answers from a date that was behind for over a minute expired as it was set right.

**Cause.** Both calendars began from the date, and one that was behind was believed after a minute.

**Fix.** The pin holds the slow calendar's date, and the next start goes on from that for a whole retention window. Answers take the later of the two calendars' dates.
A list is complete only from after a step ahead, and not while the date is before the pin's or the pool's founding. Taints that come back are kept however old they seem.

**Tests.** The two `test_a_start_with_a_date_…` in `tests/test_date_steps.py`, and those in `crates/node/src/gateway/answers/calendar.rs`.

**Cost.** After a restart, answers may be kept for longer than the window. A busy gateway writes its pin once a minute.
With no pin a start still has only the date to go by, so receipts say `expired` while that is ahead.
