# Bug 2801: a call to `its name`

**Found by** an independent test of small models, against 20ced15e. **Open.**

**How it showed.** Asked to add 3 and 4, with the choice left to it, SmolLM2-360M called a tool `its name`. With strict tools that was a 400. 20ced15e gave a call to `add`.

**Cause.** Those words stand for a name in what we tell a model whose template knows no tools. Since [bug 2275](bug-2275-a-call-went-to-another-tool.md) it may write any name, and only a forced call is kept from copying them.

**Tried, and undone.**

| attempt | what came of it |
| --- | --- |
| Ban those words in any call. | The model was led to `add`, and went on by itself to `add34`. |
| Then allow only the names on offer. | That gave `add`. But an independent test asked for seven things that no tool did, and six got a real tool: "Cancel the transfer to Bob" called `transfer` with 100. |

A call that nobody runs is better than a wrong one that runs, so the model keeps its words.

**Not tried.** A placeholder that models do not copy. It would change every prompt with tools on such a template.

**Test.** `known_issue_a_model_that_is_not_forced_can_call_our_own_example` shows it.
