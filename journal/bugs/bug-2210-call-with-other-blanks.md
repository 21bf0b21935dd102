# Bug 2210: a call with other blanks came back as words

**Found by** an independent test of clients.

**How it showed.** `<tool_call>{"name":"weather",...` was returned as content.

**Cause.** Neither the grammar nor the reader took hold before the whole of `<tool_call>\n{"name": "`.

**Fix.** A call begins with its mark, a brace and a quote, with any blanks between (without the quote, `<tool_call>{body}` in a piece of code was forced into a call), and its other marks may be spaced freely too. A model that would write `arguments` first is led to write the name first.

**Test.** `a_model_that_may_call_is_free_until_it_begins_to`.

**Cost.** None measured. Calls that are bare JSON, as Llama 3.1's, were left to [bug 2409](bug-2409-llamas-call-came-back-as-words.md).
