# Bug 2801: a call to `its name`

**Found by** an independent test of small models, against 20ced15e.

**How it showed.** Asked to add 3 and 4, with the choice left to it, SmolLM2-360M called a tool `its name`. With strict tools that was a 400. 20ced15e gave a call to `add`.

**Cause.** Those words stand for a name in what we tell a model whose template knows no tools. Since [bug 2275](bug-2275-a-call-went-to-another-tool.md) it may write any name, and only a forced call was kept from copying them.

**Fix.** No call may copy them. That alone gave a call to `add34`, so with such a template a model that has been led in a call gets only the names on offer, as in a forced call.

**Test.** `a_model_that_copies_our_own_example_has_named_no_tool`.

**Cost.** With such a template, any name that begins with `its` is led to another, unless one on offer begins so too.
