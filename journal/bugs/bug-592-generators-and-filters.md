# Bug 592: generators and five filters were not Jinja's

**How it showed.** Of some 130 expressions in a real pool's template, 19 gave another prompt than Jinja under `transformers`.

- What `select`, `map` and their like give was false if empty, and could be gone through twice.
- `indent` dropped a last line's end, and knew only `\n`.
- `escape` and `e` spelt quotes otherwise, and escaped `/`.
- `max` took the last of two that differ only in case.

**Cause.** As in [bug 491](bug-491-spelling-of-a-prompt.md), MiniJinja departs from Jinja2.

**Fix.** `crates/text/src/python.rs` has a generator, which may not be printed, and its own `indent`, `escape`, `e`, `min` and `max`. Four of the 19 were left, as [bug 594](bug-594-pythons-types-in-a-template.md).

**Tests.** Five more spellings in `test_a_prompt_is_spelt_as_python_would_spell_it`, and `test_a_template_has_pythons_types`, in `tests/test_right_answers.py`.

**Cost.** None that was measured.

**Checked independently.** Some 500 small templates against Jinja. A generator could be indexed, which went with bug 594. The rest are bugs [660](bug-660-more-of-minijinjas-ways.md) and [661](bug-661-scopes-and-attributes-in-a-template.md).
