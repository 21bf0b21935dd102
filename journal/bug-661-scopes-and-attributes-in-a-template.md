# Bug 661: some scopes and attributes in a template are not Jinja's

**How it showed.** As [bug 660](bug-660-more-of-minijinjas-ways.md) did, by templates that were written to find it. The prompt is another than in `transformers` if a template

- reads a given variable in a loop, and sets it further down, which in Jinja hides it from the loop;
- has a macro's default, or a value of `with`, that names another of the same tag; or uses `varargs` or `kwargs`;
- has an `else` on a loop whose every round ends in `continue`;
- asks `map` or `selectattr` for a method's name, or a number or range for an attribute such as `real`;
- begins a `raw` block with a line's end, escapes a surrogate or a letter beyond ASCII, or asks whether a filter that we lack `is filter`.

**Open.** Bugs 491, 592, 594 and 660 each mended what a search had found, and each next search found more. Only running Jinja itself would end that.
These are left for lack of time. A user cannot bring any about unless the model's template has it, and random chats with 220 real templates showed none.

**Test.** `test_a_template_has_jinjas_scopes_and_attributes` in `tests/test_right_answers.py` is expected to fail.
