# Bug 2402: words after a call became further calls

**Found by** an independent test of clients.

**How it showed.** SmolLM2 called `pay(Eve, 30)` and went on in words. The user got that call twice, or calls for other people.

**Cause.** Only an end or another call may follow a call, and a model whose word was banned liked `<` better than the end.

**Fix.** Where an answer may end, a banned pick gives way only to the end. It may also end inside the mark of a further call, since `<tool_response>` begins alike.

**Test.** `test_words_after_a_call_are_not_turned_into_another`.

**Cost.** The words are not given, nor is a call that would have followed them.
