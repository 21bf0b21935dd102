# Bug 250: one form of an older draft switched off every later keyword

**How it showed.** A schema had a list of `items`, a boolean `exclusiveMinimum` or an `$id` of `#...` anywhere in it. `2023-02-29` then passed as a date inside `prefixItems`, and the answer ended with `stop`.
With a `$schema` of draft 7, the same held for keywords beside a `$ref`.

**Cause.** [Bug 40](bug-40-broken-schemas.md)'s validator fell back to the draft in which the schema was valid, and each draft passes over what it does not know.

**Fix.** There is one draft, 2020-12. Those older forms are rewritten into it, and `$schema` is dropped.

**Test.** `test_the_forms_of_an_older_draft_switch_off_no_later_keyword` in `tests/test_schemas.py`.

**Cost.** A 400 for a `$ref` that points into a list of `items` or at an `$id` of `#...`, and for `prefixItems` beside such a list.

**Checked independently.** 75 hostile schemas, each under seven values of `$schema`, on a real pool. They found [bug 321](bug-321-names-taken-for-keywords.md), and nothing else.
