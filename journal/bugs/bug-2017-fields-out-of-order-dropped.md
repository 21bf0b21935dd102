# Bug 2017: a field out of the schema's order was dropped

**Found by** an independent test of clients.

**How it showed.** `{"path": "/data", "dry_run": true}` lost `dry_run`. A tool of `{"type": "object"}` always got `{}`.

**Cause.** llguidance takes properties only in their listed order. And `Tool::new` closed a schema that listed no properties.

**Fix.** The gateway [writes its own grammars](../json-spellings.md). A rule carries a bit for each listed key, so keys come in any order, none twice, and no required one is left out. Only a tool that lists its properties, or has no schema, is closed.

**Test.** `a_document_passes_in_any_order_and_spelling_if_and_only_if_it_fits`, a seeded property over 400 schemas and 8,000 documents. Also `a_tool_that_lists_no_properties_takes_any_object`.

**Cost.** Fields no longer come in the schema's order. See [the design](../json-spellings.md).

**Later.** A rule has 64 bits, so required keys beyond about 60 were counted, and kept their order. The model may now write those in any order of its own accord, with the object on trial. `very_many_required_keys_may_come_in_any_order` shows it.
