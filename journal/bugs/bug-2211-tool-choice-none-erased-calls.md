# Bug 2211: `tool_choice: "none"` erased earlier calls

**Found by** an independent test of clients.

**How it showed.** With a second template for tools, the prompt had bare results and no calls.

**Cause.** With no tools the default template was used, though only the other writes calls.

**Fix.** The markers of [bug 2021](bug-2021-system-prompt-lost-after-a-result.md) show the loss, and the calls are spelt out. Beside it, a second template that does not compile was passed over in silence. Requests with tools now get its error.

**Test.** `a_second_template_for_tools_loses_no_calls_and_hides_no_fault`.

**Cost.** A model whose second template cannot be run takes no tools.
