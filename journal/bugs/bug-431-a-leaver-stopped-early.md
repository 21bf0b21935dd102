# Bug 431: a volunteer once stopped "with work unfinished" 0.5 s after Ctrl-C

**How it showed.** In the record of seed 513 at 1baed25, s3-26 had ten sessions, and ended 0.46 s after its Ctrl-C with code 0, saying that its work was unfinished. That breaks H7.
No gateway, auditor or verifier was down. Within that half second a gateway's date stepped two days ahead, and two volunteers of stage 1 were killed. Nobody honest was flagged, and the checks of answers held.

**Cause.** The step of the date. A leaver is `away` on the roster while its last hops are audited, and the judge forgets a member that has been away for a day. A batch dated two days ahead made that day pass at once.
The gateways then found the volunteer gone from the roster, and hung up so that it would enrol again. The step has to come after the ledger has heard of the leaving, and before the last audit, which is why 41 earlier tries missed it.
The record's logs do not name the cause, but the test below gives the same symptom from the same faults.

**Fix.** One batch adds at most an hour to an absence. The volunteer also [logs why](bug-430-a-leaver-and-a-withdrawn-key.md) a gateway did not confirm.

**Tests.** `test_a_date_that_leaps_two_days_does_not_cut_off_a_leaver` in `tests/test_date_steps.py`, and `a_date_that_leaps_does_not_make_the_pool_forget_a_leaver` in the judge.
Five of the judge's tests let days pass in one batch. They now let the same time pass hour by hour.

**Cost.** A pool with less than one batch an hour keeps its absent members longer. Their number is still limited, so a leaver is also forgotten early if over 1,024 others leave before its last audit.

**Checked independently.** The changed tests pass as much time and demand the same. Separations still leapt with the date: [bug 593](bug-593-a-leap-ended-separations.md).
