# Bug 261: the chat page showed a displaced answer with no mark

**How it showed.** One answer in fifty had no mark, no explanation and no buttons.

**Cause.** The fix of bug 62. The style sheet hid a reply's footer unless it had a route, and the demo's tests ran without canaries.

**Fix.** The footer also shows if it has a mark. That costs nothing.

**Test.** `test_the_chat_page_says_that_the_gateway_computed_an_answer` in `tests/test_canaries.py`.

**Checked independently.** By reading the style sheet only; nothing was found.
