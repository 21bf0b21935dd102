# Bug 2213: `cache_control` on a chat's tool reached the prompt

**Found by** an independent test of clients.

**How it showed.** It made the prompt longer, and changed the answer.

**Cause.** A chat's tools went to the template as they came.

**Fix.** The hint is taken out of a tool and its function.

**Test.** `a_model_is_shown_all_that_is_said_of_a_tool_and_no_hint`.

**Cost.** None.
