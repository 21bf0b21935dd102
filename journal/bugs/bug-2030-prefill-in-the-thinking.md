# Bug 2030: a prefill landed inside the thinking

**Found by** an independent test of answers.

**How it showed.** The model got `<think>\nThe capital is`, and what it went on to think came back as text.

**Cause.** The prefill was added to whatever the template ended with: open thinking, or on gpt-oss half a header.

**Fix.** `Marks::prefill` closes the thinking, or writes the final channel's header, first. A prefill that opens the thinking itself is followed by a `thinking` block.

**Test.** `a_prefill_is_words_unless_it_opens_the_thinking_itself`.

**Cost.** None.
