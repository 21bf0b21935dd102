# Bug 2016: an escaped letter became a control character

**Found by** an independent test of clients.

**How it showed.** `Jos\u00e9` came back as `Jos\u000e`, valid and `checked`.

**Cause.** llguidance allows `\u` only for control characters, and `\/` never. Its option for more does not reach patterns, formats, enums or keys.

**Fix.** The gateway [writes its own grammars](../json-spellings.md). Every character of every string may be written as itself or as any escape.

**Test.** `a_document_passes_in_any_order_and_spelling_if_and_only_if_it_fits`, a seeded property over 400 schemas and 8,000 documents.

**Cost.** See [the design](../json-spellings.md).
