# K68: answers that outgrow their bookings fill the caches in mid-answer

**Who found it.** The author of paged caches, who listed it as a limit.

**How it showed.** Three users each streamed 2,200 tokens through caches of 4,800 rows, and one stream broke off.

**Cause.** A request booked 1,024 tokens of answer, and nothing counted the rest.

**Fix.** A booking grows with its answer. Where it cannot, that answer pauses and is replayed later. See [booking caches](../booking-caches.md).

**Tests.** `tests/test_full_caches.py`, and `answers_that_outgrow_their_bookings_pause_…` in `dispatch/tests/gateway/sessions/caches.rs`.

**Cost.** A pause and a replay. The 2 GiB that a gateway has for open prompts is a limit of capacity, and is unchanged.
