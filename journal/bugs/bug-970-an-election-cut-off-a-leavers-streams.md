# Bug 970: an election made a leaver quit in mid-answer

**How it showed.** Found by an independent tester, who attacked the fixes of bugs 844 and 845. A stage's last volunteer got Ctrl-C during a stream, and 15 s later the ledger's leader died. A second later the volunteer stopped, and the stream broke off.

**Cause.** A leaver waits 10 s without a majority, and that was counted from its first request to leave. It also held for its attempts, which need no majority.

**Fix.** It stays while it has an attempt out. The 10 s count from the last moment at which it had one, or the gateway a lease.

**Test.** `test_a_leaver_finishes_its_answer_though_the_majority_is_lost_late_in_that` in `tests/test_leaving.py`.

**Cost.** Leaving in an outage takes as long as the open answers.

**Checked independently.** In six outages no stream broke, and the leaver left within about a second of its end.
