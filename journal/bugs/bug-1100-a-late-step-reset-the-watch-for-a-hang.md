# 1100. A late step reset the watch for a hang

**Seen** when the tests of hung auditors first ran with canaries. The hang was declared after 45 s, not 15, and with 30% of canaries not within 60 s. Meanwhile most responses said `audited`.

**Cause.** A displaced answer's step timed out inside the client, which then closed the link as stalled. That failed the waiting audits, which began anew, each with a fresh watch.

**Fix.** The limit is outside the client, so the link stays. Pings alone decide whether it has stalled.

**Test.** The three tests in `tests/test_outage.py` run with canaries. They passed twice at 30%, where one had failed 3 times in 3, and three times at 2%.
