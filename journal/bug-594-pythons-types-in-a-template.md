# Bug 594: a template takes some of Python's types for lists or plain text

**How it showed.** Beside [bug 592](bug-592-generators-and-filters.md), by expressions that were written to find it. The prompt is another than in `transformers` if a template

- prints a `range`, or a dict's `keys()`, `values()` or `items()`, where Python writes `dict_keys([…])`;
- compares a generator with a list, which in Python are never equal;
- adds text with `+` to the result of `safe` or `escape`, where Jinja escapes that text.

**Open.** The fix of 592 mended the rest of their kind. `+` and `==` are MiniJinja's own, and unlike `~` they cannot be replaced without writing them anew for every type. The printing could be refused, as a generator's is; that was not tried.
A user cannot bring any of these about unless the model's template has them.

**Test.** Two cases of `test_a_template_has_pythons_types` in `tests/test_right_answers.py` are expected to fail.
