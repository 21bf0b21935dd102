# Bug 377: three more ways to break a pattern as Python reads it

**How it showed.** `a` ended with `stop` under `^a{1, 2}$`, where Python takes the braces for text. So did `ı` under `(?i)^[^i]$`, and a space under `(?x)^[^a b]$`. None of these patterns is the standard's.

**Cause.** [Bug 320](bug-320-patterns-as-python-reads-them.md)'s second reading covered only classes and `$`.

**Fix.** It covers these too. A pattern that Python refuses altogether, such as `\x{41}`, is still read as our libraries read it.

**Test.** Seven more rows of `test_an_answer_has_to_fit_a_pattern_as_python_reads_it_too`.

**Cost.** Such an answer ends with `invalid_schema`.
