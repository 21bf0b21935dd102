# Bug 2052: full caches break streams that had been booked

**Who found it.** Two independent tests, of stress and of answers.

**How it showed.** With no fault, streams ended with "the request failed on every route": when another user sent one long prompt, or when five long sessions met four pipelines.

**Cause.** Rows were booked against the sum of all volunteers' caches, a user's only request passed even that, and routes counted sessions. A full volunteer refused whoever next needed a page, as if it were broken. That session then spent its twelve attempts at once.

**Fix.** Rows are booked at each volunteer, and an answer that has begun waits for room. [Booking caches](../booking-caches.md) has the design.

**Tests.** `dispatch/tests/gateway/sessions/caches.rs`, and `tests/test_full_caches.py` on real processes.

**Cost.** A request for which no volunteer has rows waits, and may be refused after 24 s, where it used to be let in. A stream may pause until others end. The protocol gains `Failure::Full`.
