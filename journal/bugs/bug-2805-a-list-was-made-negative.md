# Bug 2805: a list of numbers was made negative

**Found by** an independent test of small models, against 20ced15e.

**How it showed.** Payments of 250, 400 and 125 came back as `[-250,-400,-125]`, in 7 of 7 such answers of SmolLM2-360M.

**Cause.** The model indented, and its own ` {` was banned. No model is led to a space after a blank, lest it put off what it has to write. But its vocabulary has ` -` and no ` 2`, so a minus was all that was left.

**Fix.** Where a number may begin, a model may be led to one lone space.

**Test.** `test_a_model_that_is_led_to_a_number_chooses_its_sign`.

**Cost.** At most one more token before such a number. The sign is still the likelier of ` -` and the space: 15 of that test's 16 answers are now those of 20ced15e, and in one the model prefers the minus.

**Still open,** with no test. That one is the payments above. An independent test of the fix found three more lists that 360M gets wrong and 20ced15e got right, and three of 135M that now lose a true minus, as they did in 20ced15e. It judged the fix a gain on balance.
The model is led after its indentation, where neither choice is likely. 20ced15e barred the line break, and led it straight after `[`. Taking the blanks back too has not been tried.
