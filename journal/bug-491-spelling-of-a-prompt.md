# Bug 491: two filters of a template are not quite Python's (open)

**How it shows.** `tojson` writes `1e-7` where Python writes `1e-07`. `trim` keeps U+001C to U+001F, which Python strips. The prompt means the same, but has other tokens than in `transformers`,
so the answer may differ. Llama 3's templates show both. 32fa79f does the same.

**Cause.** These are MiniJinja's filters, with Rust's floats and Unicode's whitespace.

**No fix has been tried.** It was found after the last change to the programs. Both filters could be replaced in `crates/model/src/text/template.rs`, and the `strip` methods with them.

**Test.** `test_a_prompt_is_spelt_as_python_would_spell_it` in `tests/test_right_answers.py`, expected to fail.
