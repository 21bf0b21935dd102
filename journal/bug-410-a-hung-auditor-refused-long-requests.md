# Bug 410: while an auditor hung, a user's long requests were refused

**How it showed.** `test_a_gateway_that_is_held_up_keeps_few_tensors` got a 503, every time.

**Cause.** The last fix of [bug 50](bug-50-long-prompts.md) made a user wait while 64 of its long sessions are being audited. That wait did not count as a lack of room, so it never ended in an `unverified` answer.

**Fix.** It counts now. When nothing settles, that user's long sessions go on `unverified`, and add no audits to those that wait.

**Test.** That one, in `tests/test_outage.py`, unchanged.
