# Bug 660: more expressions were not Jinja's

**How it showed.** By running some 500 small templates here and in Jinja, on the fix of [bug 592](bug-592-generators-and-filters.md).

| What gave another prompt | Now |
| --- | --- |
| `loop.last` and `loop.length`, in a loop over a text | as in Jinja |
| An undefined argument, which a macro replaced by its default, and `get` by `None` | as in Jinja |
| A method of a text or a list that is looked up and not called, as in `it.title is defined` | as in Jinja |
| `~` between constants, such as `'a' ~ 1e-7`; a list or a float as a named argument of `format`; `list[1.0]` | as in Jinja |
| A width in `format` for more than ASCII, and `'{0[0]}'` | refused |
| The filters `attr`, `groupby` and `pprint` | refused |
| The escapes `\/`, `\a`, `\v`, `\N` and `\U`, a backslash at a line's end, and the bytes `1C` to `1F` in a template | the template is refused |

**Cause.** MiniJinja departs from Jinja2. What was left is [bug 661](bug-661-scopes-and-attributes-in-a-template.md).

**Fix.** In `python.rs` and `template.rs` of `crates/text/src`.

**Tests.** `test_a_template_has_pythons_types` in `tests/test_right_answers.py`, and `a_template_that_python_would_read_otherwise_is_refused` in the model's crate.

**Cost.** A model whose template needs one of the refused cannot chat. None of `trl`'s 220 does.

**Attacked independently,** by hand and with random templates. Three rows had gaps: `loop.last` over a text in a recursive loop, a method that is looked up by a variable, and any refusal,
which could become another prompt ([bug 770](bug-770-a-second-try-with-other-variables.md)). The first two were mended with bug 661.
