# 2274. The chat page took the indents out of code with no fence

**Found by** an independent test of clients.

**Seen.** Python and YAML were drawn flush left, and cron's `* * * * *` as a rule.

**Cause.** Markdown drops the blanks before a paragraph's later lines, and the check for losses counts blanks as formatting.

**Fix.** Such a paragraph is shown as it was written.

**Test.** `test_code_with_no_fence_keeps_its_indents_and_stars`.

**Still open.** What is also good Markdown is drawn as that: `# of items` as a heading, and `(a *b) + (c* d)` with emphasis. The raw text has both.

The page sees the same characters whether a model meant emphasis or a product, so no rule serves both. `test_a_formula_with_no_fence_keeps_its_stars` is expected to fail.
