# Bug 2210: a call with other blanks came back as words

**Found by** an independent test of clients.

**How it showed.** `<tool_call>{"name":"weather",...` was returned as content.

**Cause.** Neither the grammar nor the reader took hold before the whole of `<tool_call>\n{"name": "`.

**Fix.** A call begins with its mark, a brace and a quote, with any blanks between (without the quote, `<tool_call>{body}` in a piece of code was forced into a call), and its other marks may be spaced freely too. A model that would write `arguments` first is led to write the name first.

**Test.** `a_model_that_may_call_is_free_until_it_begins_to`.

**Cost.** None measured. A call that is bare JSON, as Llama 3.1's, must still begin as the template's does, since nothing else tells it from an answer in JSON.
