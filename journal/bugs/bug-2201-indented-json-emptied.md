# Bug 2201: indented JSON came back as `{}`

**Found by** an independent test of clients.

**How it showed.** A model that wanted a newline after `{` was left with `}`.

**Cause.** The grammar allowed no blanks but one after `,` and `:`.

**Fix.** The gateway [writes its own grammars](../json-spellings.md). Each gap may have up to two line breaks and 64 blanks.

**Test.** `a_document_passes_in_any_order_and_spelling_if_and_only_if_it_fits`, a seeded property over 400 schemas and 8,000 documents.

**Cost.** A model that indents spends tokens on it.
