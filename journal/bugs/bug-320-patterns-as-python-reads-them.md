# Bug 320: answers broke patterns as Python reads them

**How it showed.** `é` ended with `stop` under `^\W$` and `^[^\w]$`, an Arabic digit under `\D`, and U+001C under `[^\s]`. Python's `jsonschema` rejects them all.
`tests/manual/odd_schemas.py` found nine such answers in some 3,600 schemas.

**Cause.** Both of our libraries read a pattern as the standard says, where `\d` and `\w` are ASCII. Python takes them from Unicode, has other spaces, and lets `$` come before a last newline.

**Fix.** If an answer has a character on which the two readings differ, it is validated again, with those classes spelt out as Python has them. It has to pass both.

**Tests.** `test_an_answer_has_to_fit_a_pattern_as_python_reads_it_too` and the one after it, in `tests/test_schemas.py`.

**Cost.** Such an answer fits the standard, and now ends with `invalid_schema`. A class that is spelt out, such as `[^0-9]`, is not affected.

**Checked independently.** Of 36 odd patterns, four passed a wrong answer: [bug 377](bug-377-more-patterns.md). Four schemas made to be costly got a 400 within half a second; the second reading runs in the answer's own limited process.
