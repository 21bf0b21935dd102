# 2024. Markdown changed an answer's words and numbers

**Found by** an independent test of the pages.

**Seen.** `2*3*4 = 24` read "234 = 24", under a green mark. `__init__`, backslashes, a list's numbers, a table's last cells and footnotes were lost too, and the raw text could not be had.

**Cause.** CommonMark is for authors who escape what they do not mean as formatting. A model does not.

**Fix.** The rules that take characters away are off, emphasis goes only around whole words, and a list shows its own numbers. Mending each rule would miss the next, so every block is also compared with its source:
one that lacks any character but a mark of formatting is shown as it was written. What still cannot be told apart, such as the pattern `*test*` and emphasis, is in "Show raw text" and "Copy".

An independent test of that found signs that still passed for formatting: `>= 18`, `- $20`, `(char*)` and bars in a cell. Those stay now too.

**Cost.** `_emphasis_` and `&amp;` now show as they were written.

**Test.** `test_what_only_looks_like_markdown_stays_and_the_raw_text_can_be_had` in `tests/test_pages.py`.
