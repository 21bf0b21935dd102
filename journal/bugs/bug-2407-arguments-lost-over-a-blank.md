# Bug 2407: a forced call lost its arguments

**Found by** an independent test of the fixes to JSON answers.

**How it showed.** A required call to a tool of `{"type": "object"}` came back with no arguments, if the model wrote it without the template's blanks, or would have begun with words.

**Cause.** The fix of [bug 2263](bug-2263-invented-arguments.md) gave such a tool no arguments from a model that had been led, and a forced call had to have the template's own spelling.

**Fix.** A first fix did not count a part of the model's own token as leading it, which left both other cases. Now that of bug 2263 is undone, and the tool takes any object, as its schema says.
A mask still leads a model through the template's spelling, but one that has not been led may use its own.

**Test.** `test_a_tool_that_takes_any_object_gets_the_models_arguments_even_if_it_was_led_to_call`, and `test_a_forced_call_that_lacks_the_templates_blanks_has_the_models_own_tokens`.

**Cost.** Bug 2263 is back, as the lesser of the two: nothing tells arguments that a model invents from those that it means, and the invented ones at least fit the schema.
SmolLM2-135M, forced to call one of three tools in 90 tokens, picked a `{"type": "object"}` one in 11 of 24 answers, gave it arguments in all, and ran to `length` in 6. A tool with `"properties": {}`, or with no schema, still gets none.

**Wrong guess.** With any spelling in the mask, a led model wrote `{" name"`.
