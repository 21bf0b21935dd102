# Bug K23: a loose tool's long integers reached the model rounded

**Found by** the project's own list of limits.

**How it showed.** An integer of over 64 bits in its schema was shown as `1e+20`.

**Cause.** Neither a tree of JSON nor a template can hold one.

**Fix.** A float of its own stands in for each, and is replaced by the digits once the prompt is written.

**Test.** `a_model_is_shown_all_that_is_said_of_a_tool_and_no_hint`.

**Cost.** One pass over such a prompt.

**Still open.** A call to a tool that is not strict can break a keyword that no grammar follows, such as `uniqueItems`. It is then the model's own call, whole.
Validating it could end only in an error, and such a tool is promised to fail no request, or in another value, which is [bug 2277](bug-2277-a-value-is-led-far-away.md).
`known_issue_a_call_to_a_tool_that_is_not_strict_can_break_its_schema` shows it.
