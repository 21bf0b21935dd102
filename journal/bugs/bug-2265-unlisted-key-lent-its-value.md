# Bug 2265: an unlisted key lent its value to a required one

**Found by** an independent test of the new grammars.

**How it showed.** Under an open schema that requires `age`, `{"id": 7, "age": 31}` came back with the age 7.

**Cause.** Unlisted keys may come only after the required ones, so the model was led to write `age` for `id`.

**Fix.** The object is [on trial](../json-spellings.md#trials) until it has its required keys. A model that had to be led to its JSON gets no trial of keys: up to four unlisted ones may then come first if the prompt has an example with the required ones.

**Test.** `test_a_key_that_is_missing_is_named`, and `test_what_a_coercing_mask_bans_leaves_no_trace`.

**Cost.** A stream pauses while an object is on trial.
