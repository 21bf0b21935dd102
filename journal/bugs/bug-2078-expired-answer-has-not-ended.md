# Bug 2078: the check of an expired answer said to try again, for ever

**Found by** an independent test of labels.

**How it showed.** It got a 503, "this answer has not ended".

**Cause.** A dropped row was taken for one that had yet to end.

**Fix.** The check of an answer that is past the ledger's time gets a 410.

**Tests.** `test_the_check_of_an_expired_answer_is_refused_for_good` in `tests/test_warnings.py`.

**Cost.** None.
