# Bug 661: some scopes and attributes in a template were not Jinja's

**How it showed.** As [bug 660](bug-660-more-of-minijinjas-ways.md) did, by templates that were written to find it. The prompt was another than in `transformers` if a template

- read a given variable in a loop, and set it further down, which in Jinja hides it from the loop;
- had a macro's default, or a value of `with`, that names another of the same tag; or used `varargs` or `kwargs`;
- had an `else` on a loop whose every round ends in `continue`;
- asked `map` or `selectattr` for a method's name, or a number or range for an attribute such as `real`;
- began a `raw` block with a line's end, escaped a surrogate or a letter beyond ASCII, or asked whether a filter that we lack `is filter`.

The author of the fix found more, by reading MiniJinja and with random templates. A macro missed a variable that it only sliced. What was set in `generation` or in a `set` block leaked out.
A loop's `if`, and a filter on a generator, ran too early. A slice of a list sorted after every other list.

**Cause.** MiniJinja departs from Jinja2, and all of it was accepted unless a search had shown a difference. Each search found more.

**Fix.** The default is now to refuse, with an error that names the construct.

| Where, in `crates/text/src` | What is accepted |
| --- | --- |
| `subset.rs`, on the syntax tree, as the model is loaded | `if`, `for` with no `else`, `set`, `break`, `continue`, `generation`, and macros at the top with constant defaults. `loop` only by its attributes |
| `python.rs`, once it is reached | The filters, tests and methods on three lists. `format` for plain fields, and `/`, `//`, `%` and `**` for integers. A generator is used again only after a loop has come to its end |
| `template.rs` | Common escapes and fields of a date, and no `raw`. No given variable that Jinja would hide |

Macros now see all that is set at the top, and blocks have Jinja's scopes.

**Tests.** `a_template_has_jinjas_scopes_and_attributes` and `what_is_not_known_to_agree_with_jinja_is_refused_by_name`, in the model's crate, fail without the fix.
They have both constructs of the test in `tests/test_right_answers.py` that was expected to fail. That took a refusal too, and is gone, since a `with` now refuses its whole template.

| Against `transformers` 5.27 and Jinja 3.1.6 | Result |
| --- | --- |
| `manual/random_templates.py`, 100,000 draws with each of the seeds 4 to 6 | 82,281 texts were the same, and none differed. Seeds 1 to 3 had shown 11 differences in a draft |
| `SEED=661 manual/template_fuzz.py`, 50 chats for each of `trl`'s 220 templates | The same counts for each template before and after: 9,912 the same, none differs, 4 refused only by us, 37 only by Jinja |

**What this does not show.** That what is accepted agrees rests on those comparisons, and is no proof. And some templates give a prompt here where Jinja fails, as on comparing a text with a number.

**Cost.** More templates are refused, which is [bug 594](bug-594-pythons-types-in-a-template.md). A model whose template has a statement that is refused does not load. That hit one real template, which is [bug 940](bug-940-a-real-template-no-longer-loaded.md).

**Checked independently.** 40 chats for each of 361 real templates gave 12,966 prompts that were Jinja's, and none that was not. `with` is now tested only in the crate, and not on a pool.
