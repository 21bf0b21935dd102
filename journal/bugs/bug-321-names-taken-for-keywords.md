# Bug 321: a property's name was taken for a keyword

**How it showed.** With a `$schema` of draft 7 or older, `"dependentRequired": {"title": ["other"]}` was accepted, and `{"title": null}` ended with `stop`.
The same held for `dependentSchemas`, and for the names `description`, `default` and `$schema`.

**Cause.** The grammar of those drafts passes over both keywords, so only the validator keeps them. Before it is built, remarks such as `title` are dropped, and these maps of names were taken for schemas.

**Fix.** One list says which keywords hold names, and it has these too.

**Test.** `test_a_property_that_is_named_like_a_keyword_keeps_its_dependants` in `tests/test_schemas.py`.

**Cost.** None.

**Checked independently.** By reading only; nothing was found.
