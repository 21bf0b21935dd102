# Bug 584: a test's reader stalled for longer than a gateway waits

**How it showed.** `test_an_answer_that_ended_before_an_outage_…` in `tests/test_readiness.py` failed once on overloaded cores, on a line of JSON that was cut short.

**Cause.** The test was wrong. Its reader took nothing from the first chunk until the outage, and a gateway drops a client that takes nothing for 20 s, as it should. With 25 s more before the outage it fails just so.

**Fix.** The reader takes 60 of its 4,800 chunks every 5 s, and the gateway's sockets get small buffers, so that it notices each time. The request, the waits and the assertions are the same.
A reader that had caught up would get `audited`, and fail the test. With 45 s more before the outage it passes, and over 4,000 chunks are still unread.

**Checked independently.** It is as strict. With the fix of bug 352 taken out it failed twice of twice, on `audited`, and with that fix it passes.
