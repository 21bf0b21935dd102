# Bug 591: an answer with a certain key was validated as another

**How it showed.** With `logit_bias`, an honest pool answered `{"$serde_json::private::RawValue": "{\"é\":\"-\"}"}`, with `stop`, and Python's `jsonschema` rejected it. A cheater could have steered the model there too.

**Cause.** `serde_json` reads such an object as the JSON in its string, which did fit the schema. [Bug 490](bug-490-long-integers-in-a-prompt.md) had refused that key in requests, but not in answers.

**Fix.** An answer or call with that key ends with the error `invalid_schema`. The stand-in's route reads its requests into types of its own, so the key means nothing there.

**Test.** `test_an_answer_is_validated_as_it_is_written_whatever_its_keys` in `tests/test_schemas.py`.

**Cost.** None, but that no answer in JSON can have that key.

**Attacked independently,** by reading only, with no success. The check comes before every parse of an answer or a call, and decodes each key, so escapes and spaces before the colon do not hide one.
`serde_json` has one other such key, for numbers, but is built without the feature `arbitrary_precision` that gives it a meaning.
