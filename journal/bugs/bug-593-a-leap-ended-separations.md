# Bug 593: a leap of the date ended every separation

**How it showed.** By following [bug 431](bug-431-a-leaver-stopped-early.md) through the judge's other timers. One batch dated a month ahead put every pair that had withheld a tensor together again. Their quarantine, which counts requests, went on.

**Cause.** The fix of 431 limited how fast an absence passes, but not a separation.

**Fix.** One batch adds at most an hour to either.

**The other timers,** by reading. Dealing does not catch up after a gap. A hit is forgotten by its date only once it is also too many requests old to count. Terms and cases count requests.
An unused invitation expires by the date on the batch that brings it.

**Test.** `a_date_that_leaps_ends_no_separation` in the judge. The test of dealing that let a month pass in one batch now lets it pass hour by hour.

**Cost.** A pool with less than one batch an hour keeps its pairs apart for longer.

**Checked independently.** By reading, and `tests/test_date_steps.py` passes. The test of dealing now allows up to an hour more, but the new test holds the end to the hour, so the two are as strict.
