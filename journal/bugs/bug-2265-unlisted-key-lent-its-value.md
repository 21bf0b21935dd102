# Bug 2265: an unlisted key lent its value to a required one

**Found by** an independent test of the new grammars.

**How it showed.** Under an open schema that requires `age`, `{"id": 7, "age": 31}` came back with the age 7.

**Cause.** Unlisted keys may come only after the required ones, so the model was led to write `age` for `id`.

**Fix.** In part. Where the prompt has an example with the required keys, up to four unlisted ones may come first (`api/language/examples.rs`). Allowing that always [was tried](../json-spellings.md), and most answers never ended.

**Test.** `unlisted_keys_may_come_first_where_the_model_has_seen_the_required_ones`. What is left is `known_issue_an_unlisted_key_cannot_come_before_a_required_one`.

**Cost.** One pass over the prompt of a request with a schema.
