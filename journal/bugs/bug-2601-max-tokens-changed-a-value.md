# Bug 2601: `max_tokens` changed a value that was on trial

**Found by** an independent test of JSON answers, as a lead.

**How it showed.** An answer that was cut short had `2.25` where the model was writing `3.0`.

**Cause.** Reaching `max_tokens` lost a [trial](../json-spellings.md#trials), so its tokens were taken back and the model was led.

**Fix.** They are handed over as they are, since an answer that ends with `length` is unfinished. A number whose digits could not come to fit under any exponent is still taken back.
A first fix lacked that, and CI found it: under `enum: [78, 789]`, `test_no_stop_string_cuts_a_number` got 79999999999999999999.

**Test.** `test_an_answer_that_is_cut_short_on_trial_has_the_models_own_tokens`.

**Cost.** Such an answer can end inside a number or an object that might have come to fit, but would not have.
