# Bug 2035: a message with half an emoji was refused

**Found by** an independent test of clients.

**How it showed.** `"Well done \ud83c"` got "the body is not a JSON object".

**Cause.** JavaScript cuts text between the halves of a pair, and `serde_json` takes no lone half.

**Fix.** Such an escape is read as U+FFFD, in a body and in an earlier call's `arguments`.

**Test.** `half_a_character_reaches_the_model_as_a_replacement_character`.

**Cost.** One more pass over each body.
