# Bug 491: templates spelt values otherwise than Python

**How it showed.** `tojson` wrote `1e-7` where Python writes `1e-07`. `trim` kept U+001C to U+001F, which Python strips. The prompt had other tokens than in `transformers`, so the answer could differ.

**Cause.** MiniJinja has Rust's floats and Unicode's whitespace, and departs from Jinja2 in other small ways: strings inside a printed list, the options of `tojson`, sorting beyond ASCII,
`is sequence` for a string or a dict, and a dict's methods, which Jinja finds under `spec.items` and `spec['items']`.

**Fix.** `crates/text/src/python.rs` has one writer for Python's `str`, `repr` and `json.dumps`. Printing, `~` and the filters that make text all use it. The rest is replaced there too.
A few methods for which Rust has other classes of characters, such as `isdigit`, refuse text that is not ASCII.

**Tests.** `test_a_prompt_is_spelt_as_python_would_spell_it` in `tests/test_right_answers.py` holds 27 ways of writing 25 values against Python.
`tests/manual/template_fuzz.py` renders random chats here and in `transformers` 5.27. With `SEED=1`, 200 chats for each of the 118 templates that `trl` ships for inference gave 4,679 different prompts before, and none after.
Of the 23,600, we alone refuse 8 and `transformers` alone 71.

**Not covered.** Where Jinja fails, as on `tojson` of something undefined, we may still give a prompt.
Which characters are printable in a list follows our version of Unicode, which need not be Python's. The templates in llama.cpp's source were not run again.

**Cost.** None that was measured.

**Checked independently.** Some 130 expressions, through a real pool and through Jinja, found bugs [592](bug-592-generators-and-filters.md) and [594](bug-594-pythons-types-in-a-template.md). No undefined value gave another prompt where Jinja gives one.
