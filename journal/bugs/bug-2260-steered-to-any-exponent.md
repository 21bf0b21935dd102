# Bug 2260: a number that was begun out of bounds got an absurd exponent

**Found by** an independent test of the new grammars.

**How it showed.** A discount of 30% under a maximum of 1 became `3e-300`, in 23 of 24 such requests.

**Cause.** The fix of bug 2018 lets `3` pass, since `3e-7` would fit. A model that meant no exponent was steered to the `e`, and then wrote any.

**Fix.** A first fix gave the least exponent that fits, which turned 9.5 under a maximum of 5 into 0.95. Now a mask allows only plain numbers within bounds. Any other is [on trial](../json-spellings.md#trials), and is taken back if its value does not fit.

**Test.** `test_what_a_coercing_mask_bans_leaves_no_trace`.

**Cost.** A further session for each number that is taken back.
