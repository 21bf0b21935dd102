# Bug 2277: a value that breaks its schema is led to one far from it

**Found by** an independent test of JSON answers.

**How it shows.** Under `minimum: 0`, a model that would write -42 gives 42.

**Cause.** The model is not shown why its token was banned. It writes the likeliest value that fits.

**Still open.** The model's own value does not fit, so a user can get only one of these.

| what the user gets | why not |
| --- | --- |
| The model's own value | No finished answer may break its schema, and a tool that is not strict is held to all that can be followed. |
| An error | Tried, by counting the lost trials of numbers. In `tests/manual/schema_endings.py`, 60 of SmolLM2-135M's 96 answers to the three tasks with a number would fail. Such a request works today, and a tool that is not strict may fail none. |
| An error, only if the model had not been led before | It would fail 2 of those 96, and leave the other 58 as they are. A model that writes JSON by itself would fail whenever it misses a bound that it was not shown, and at a temperature of 0 for good. |
| The nearest value that fits | It is no more the model's. "30% off" under a maximum of 1 would be 1, where the model's second choice was 0.3 in 13 of 27 answers. |
| A second answer, to a prompt that tells of the bound | That is an answer to another request, which no comparison could repeat. |

So nothing changed. A user who wants to see such a value leaves the bound out, and checks it afterwards.

**Test.** `test_a_value_that_breaks_its_schema_is_given_or_refused_and_never_changed` is expected to fail.
