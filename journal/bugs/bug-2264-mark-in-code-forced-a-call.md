# Bug 2264: words that mention a call's mark were forced into a call

**Found by** an independent test of the new grammars.

**How it showed.** `f"<tool_call>{body}</tool_call>"` in an answer ended with an invented call.

**Cause.** The fix of bug 2210 began a call at the mark and a brace.

**Fix.** A quote has to follow the brace too.

**Test.** `a_model_that_may_call_is_free_until_it_begins_to`.

**Cost.** None.
