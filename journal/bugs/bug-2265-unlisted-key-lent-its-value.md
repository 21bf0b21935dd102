# Bug 2265: an unlisted key lent its value to a required one

**Found by** an independent test of the new grammars.

**How it showed.** Under an open schema that requires `age`, `{"id": 7, "age": 31}` came back with the age 7.

**Cause.** Unlisted keys may come only after the required ones, so the model was led to write `age` for `id`.

**Fix.** The object is [on trial](../json-spellings.md#trials) until it has its required keys. A model that had to be led to its JSON gets no trial of keys: up to four unlisted ones may then come first if the prompt has an example with the required ones.

**Test.** `test_what_fits_is_kept_and_what_does_not_leaves_no_trace`, and `no_model_is_led_into_what_only_its_own_choice_makes_right`.

**Cost.** A stream pauses while an object is on trial.
