# Bug 2407: a forced call lost its arguments

**Found by** an independent test of the fixes to JSON answers.

**How it showed.** A required call to a tool of `{"type": "object"}` came back with no arguments, if the model wrote it without the template's blanks, or would have begun with words.

**Cause.** The fix of [bug 2263](bug-2263-invented-arguments.md) gave such a tool no arguments from a model that had been led at all, and a forced call had to have the template's own spelling.

**Fix.** A mask still leads a model through the template's spelling, but one that has not been led may use its own. And a model keeps its arguments if at most two of its tokens were banned in that call: one to lead it from words, and one to the tool.

**Test.** `test_a_forced_call_that_lacks_the_templates_blanks_has_the_models_own_tokens`, and `test_a_model_that_is_led_from_words_to_a_call_keeps_its_arguments`.

These replace `test_a_call_that_lacks_a_blank_keeps_its_arguments`, whose first case now fails: its model went on only from a token that the old mask forced, and stops after its own. An independent test judged the replacement fair.

**Cost.** SmolLM2-135M, forced to call one of three tools, picked a `{"type": "object"}` one in 21 of 40 answers, and invented arguments in 3.

**Still open.** A model that is led more often loses its unlisted arguments, since nothing tells them from invented ones. The second test's second case shows that, and is expected to fail.

**Wrong guesses.** With any spelling in the mask, a led model wrote `{" name"`. With any arguments in the mask, SmolLM2 invented them in 11 calls of 11, and ran to `length` in 6.

**Measured again.** The invented arguments are the model's own. In 45 required calls of SmolLM2-135M to such a tool, it never chose the empty object itself. The pool took that at a log-probability of -4.8 to -13.8 in 44, and in one let it write its arguments, which it began at -0.0.
So an error in place of the lost arguments would fail nearly all such requests, which 20ced15e answered.
