# Bug 2407: a call lost its arguments over one blank

**Found by** an independent test of the fixes to JSON answers.

**How it showed.** A required call to a tool that lists no arguments came back with none, if the model wrote it without the template's blanks.

**Cause.** Taking `":` for `":"` counted as leading the model, which bars unlisted keys from then on.

**Fix.** A token that begins the model's own, blanks aside, does not lead it.

**Test.** `test_a_call_that_lacks_a_blank_keeps_its_arguments`.

**Still open.** A model that cannot then write the rest of the call's frame by itself counts as led, and loses its unlisted arguments. The test's second case shows that, and is expected to fail.
