# Bug 410: while an auditor hung, a user's long requests were refused

**How it showed.** `test_a_gateway_that_is_held_up_keeps_few_tensors` got a 503, every time.

**Cause.** The last fix of [bug 50](bug-50-long-prompts.md) made a user wait while 64 of its long sessions are being audited. That wait did not count as a lack of room, so it never ended in an `unverified` answer.

**Fix.** It counts now. When nothing settles, that user's long sessions go on `unverified`, and add no audits to those that wait.

**Test.** That one, in `tests/test_outage.py`, unchanged.

**Checked independently.** Sessions of over a second did add audits: [bug 470](bug-470-long-audits-piled-up-again.md). By reading, the label is chosen before the draw, so nothing stays `audited` by it.
In virtual time, another user's answers stayed `audited` beside such a user.
