# Bug 2603: calls in Qwen3-Coder's and MiniCPM5's formats came back as words

**Found by** an independent test of clients.

**How it showed.** `<tool_call>\n<function=go>…` was content, and the answer ended with `stop`.

**Cause.** Only calls with JSON arguments can be held to a schema and read. Any other model is told of a plain format, but may keep to the one that it was trained on.

**Fix.** Such an answer ends with `invalid_schema`, which quotes the start of the call. That start is learnt from the template, so it holds for GLM's and the like too. A forced call is led to the plain format, as before.

**Test.** `a_call_in_a_format_that_cannot_be_read_is_refused_by_name`.

**Cost.** These formats are still not served. Words that quote such a call to a tool on offer fail too.
