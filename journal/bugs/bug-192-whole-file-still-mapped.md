# Bug 192: bug 11 was still there with `--model FILE.gguf`

**How it showed.** A gateway was given the original model file in place of the pool's folder. The head was then overwritten in that file, and every `exact` answer became token 0, with a full check that found nothing.

**Cause.** A node splits such a file itself, and used its parts where they were mapped, with no checksums. That held for auditors and volunteers too.

**Fix.** `Language::file` copies each part into memory, checks its hash and seals it, wherever it comes from.

**Test.** `test_a_node_that_is_given_the_whole_model_file_keeps_a_copy_too` in `tests/test_damaged_weights.py`.

**Cost.** Commands that are given a whole file copy each stage that they run.

**Checked independently.** By reading only. Nothing was found.
