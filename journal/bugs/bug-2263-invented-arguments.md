# Bug 2263: a tool with no arguments got invented ones

**Found by** an independent test of the new grammars.

**How it showed.** SmolLM2, made to call a tool that is declared `{"type": "object"}`, gave it arguments in 6 calls of 6.

**Cause.** The fix of bug 2017 let such a tool take any object, as its schema says. But many tools with no arguments are declared so.

**Fix.** It gets arguments only from a model that wrote the call of its own accord. One that had to be led to it gives `{}`. With `additionalProperties` in the schema, either may give any.

**Test.** `test_a_tool_that_lists_nothing_gets_the_models_arguments_or_none_if_it_takes_none`. Since [a call is the model's own](../schemas-and-values.md), one that was led to such a tool writes its own arguments again.

**Cost.** A model that would have answered in words, and is forced to call such a tool, gives it no arguments, as in version 2.

[Bug 2407](bug-2407-arguments-lost-over-a-blank.md) has since narrowed what counts as led.
