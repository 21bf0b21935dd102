# Bug 2018: a number with a bound lost its exponent

**Found by** an independent test of clients.

**How it showed.** `2.5e-07` became `2.5` under `minimum: 0`.

**Cause.** llguidance's pattern for a range has no exponent.

**Fix.** A number is [judged by its value](../json-spellings.md#trials): the grammar gets it plainly written.

**Test.** `a_document_passes_in_any_order_and_spelling_if_and_only_if_it_fits`, a seeded property over 400 schemas and 8,000 documents. Also `numbers_keep_to_their_bounds_and_steps_however_they_are_written`.

**Cost.** See [the design](../json-spellings.md).
