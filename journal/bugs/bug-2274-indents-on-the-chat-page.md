# 2274. The chat page took the indents out of code with no fence

**Found by** an independent test of clients.

**Seen.** Python and YAML were drawn flush left, and cron's `* * * * *` as a rule.

**Cause.** Markdown drops the blanks before a paragraph's later lines, and the check for losses counts blanks as formatting.

**Fix.** Such a paragraph is shown as it was written.

**Test.** `test_code_with_no_fence_keeps_its_indents_and_stars`.

**The rest.** What is also good Markdown lost its marks: `# of items` as a heading, and `(a *b) + (c* d)` as emphasis. The page sees the same characters whether a model meant emphasis or a product, so no guess serves both. So the marks of emphasis, code and headings now stay on the page, dimmed. `test_a_formula_with_no_fence_keeps_its_stars` holds that.

The older guesses were kept, though no character hangs on them any more: without them `__init__` would be bold and the 3 of `2*3*4` italic.

**Cost.** A bold word has dim stars around it.
