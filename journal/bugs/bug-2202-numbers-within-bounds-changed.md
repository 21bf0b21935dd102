# Bug 2202: a plain number within its bounds was changed

**Found by** an independent test of clients.

**How it showed.** `0.9` became `0.92` under a maximum of 0.99, a 64-bit id lost a digit, and `0.10` ran on to `max_tokens`.

**Cause.** Gaps in llguidance's patterns for ranges and for `multipleOf`, which also cut bounds to 63 bits.

**Fix.** The gateway [writes its own grammars](../json-spellings.md). Bounds keep all their digits. An IPv6 address may end in an IPv4 one.

**Test.** `a_document_passes_in_any_order_and_spelling_if_and_only_if_it_fits`, a seeded property over 400 schemas and 8,000 documents. Also `numbers_keep_to_their_bounds_and_steps_however_they_are_written`.

**Cost.** See [the design](../json-spellings.md).
