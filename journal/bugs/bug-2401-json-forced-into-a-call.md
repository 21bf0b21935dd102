# Bug 2401: on Llama 3.1 an answer in JSON was forced into a call

**Found by** the project's own list of limits.

**How it showed.** With tools on offer, `{"name": "Ada", "age": 3}` became a call.

**Cause.** Its calls have no mark, so `{"name": "` was taken for the start of one.

**Fix.** Such a call begins only with a tool's name and the key of its arguments, however they are spaced.

**Test.** `thinking_is_told_from_a_list_and_from_a_call_that_has_no_mark`.

**Cost.** A call to a tool that is not on offer comes back as words.
