# Bug 103: a chat template could take all memory

**How it showed.** A new sample for another decoder moved the fuzzer's random numbers, and `no_decoder_panics_or_believes_a_length` aborted.

**Cause.** `tojson(indent=N)` made its text before the template's budget was charged for it, with any N. A template comes with the model's file.

**Fix.** An indent over 16 is refused.

**Tests.** That test, with the same seed, and two more rows in `a_template_has_pythons_methods_may_refuse_and_cannot_run_away`.

**Checked independently.** The kind is not gone: [bug 379](bug-379-templates-and-memory.md).
