# Bug 2601: `max_tokens` changed a value that was on trial

**Found by** an independent test of JSON answers, as a lead.

**How it showed.** An answer that was cut short had `2.25` where the model was writing `3.0`.

**Cause.** Reaching `max_tokens` lost a [trial](../json-spellings.md#trials), so its tokens were taken back and the model was led.

**Fix.** They are handed over as they are. An answer that ends with `length` is unfinished, and is not validated.

**Test.** `test_an_answer_that_is_cut_short_on_trial_has_the_models_own_tokens`.

**Cost.** Such an answer can end inside a number or an object that would not have come to fit.
