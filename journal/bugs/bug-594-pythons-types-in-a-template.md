# Bug 594: a template took some of Python's types for lists or plain text

**How it showed.** Beside [bug 592](bug-592-generators-and-filters.md), by expressions that were written to find it. The prompt was another than in `transformers` if a template

- printed a `range`, or a dict's `keys()`, `values()` or `items()`, where Python writes `dict_keys([…])`;
- compared one of those, or a generator, with a list, which in Python are never equal;
- added text with `+` to the result of `safe` or `escape`, where Jinja escapes that text.

**Cause.** MiniJinja has no such types, and its operators cannot be replaced.

**Fix.** In `crates/text/src/python.rs` each operator's instruction becomes a jump to a guard, which sees the operands before MiniJinja does. `+` then escapes as Jinja does.
These get an error that names them: printing, comparing or slicing a range, a view or a generator; a method, an index or a filter for texts on what `safe` or `escape` gave; and `autoescape`.

**Test.** `test_a_template_has_pythons_types` in `tests/test_right_answers.py`.

**Cost.** The guards take fuel. With the templates of Qwen 2.5 and 3, Llama 3.1 and Gemma 3, a chat may have 9,800 to 13,900 short messages, where it could have 15,100 to 27,500.
No more chats are refused: see [the fourth check](../right-answers.md#a-fourth-time).

**Checked independently,** for the test that 1b32cf2 replaced. Its 12 texts are what Jinja 3.1.6 gives. The two old cases that passed are unchanged, and the one of `safe`, which was expected to fail, now has to pass.
No case lets a wrong prompt through. But that of `dict_keys` was not as strict: it had wanted Jinja's text, as an expected failure, and now wants a refusal.

**Since then** a range and a dict's `keys()`, `values()` and `items()` are printed as in Python. Those four cases of `test_a_template_has_pythons_types` now want Jinja's text, where they wanted a refusal.

**Attacked independently,** with `tests/manual/random_templates.py` and by hand. The fix's own cases held. But a generator that was handed to a filter or a test, and then used again, gave another prompt, and so could any refusal,
by [bug 770](bug-770-a-second-try-with-other-variables.md). Both are mended.

**Still open.** Jinja runs templates that we refuse, and promise A18 wants their prompt. The fix of [bug 661](bug-661-scopes-and-attributes-in-a-template.md) refuses more, since a refusal is better than a wrong prompt.
Only running Jinja itself would end that, and a gateway has no Python. `test_a_template_can_use_all_of_jinja` is expected to fail.

**Later, three refusals went.** A namespace was kept from holding itself by a search of the template's words, which refused any template that used one name for a namespace and for something else.
Now the value is looked at as it is read, and that search is gone. `raw` and `%` on a text run too. `manual/random_templates.py`, with 60,000 draws and the seed 7, gave 17,864 texts that were Jinja's and none that was not;
a draft that only stopped refusing `raw` had 93 differences in 20,000. Of 4,400 chats on `trl`'s 220 templates, we alone refused one, before this change. Qwen3-Omni's template was not at hand to try.

**The cause is still there.** Jinja itself could run in RustPython, inside the templates' process. That was not tried: Jinja's source would have to be kept here, and an interpreter built for every volunteer's program,
for constructs that none of those templates for serving has shown.

**Checked independently again,** before that change. 103 templates that were written by hand, and 11,855 random ones that both sides rendered, gave no other prompt than Jinja's. The changed test is stricter.
