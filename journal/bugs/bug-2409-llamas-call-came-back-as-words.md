# Bug 2409: a call of Llama 3.1 that said `arguments` came back as words

**Found by** an independent test of the fix of [bug 2401](bug-2401-json-forced-into-a-call.md), which caused it.

**How it showed.** `{"name": "go", "arguments": {}}` was content, since the template writes `parameters`.

**Cause.** The marks around a call had one spelling, but for their blanks.

**Fix.** In every family a model may write either key. A call that is bare JSON may also begin with blanks, and with `"type": "function"`.

**Test.** `each_familys_calls_pass_and_are_read_whole_in_any_spelling_forced_or_not`, a seeded property over seven published templates.

**Cost.** An answer in JSON that has a tool's name under `name`, and then either key, is a call.
