# Bug 2260: a number that was begun out of bounds got an absurd exponent

**Found by** an independent test of the new grammars.

**How it showed.** A discount of 30% under a maximum of 1 became `3e-300`, in 23 of 24 such requests.

**Cause.** The fix of bug 2018 lets `3` pass, since `3e-7` would fit. A model that meant no exponent was steered to the `e`, and then wrote any.

**Fix.** A pick says whether it was steered to. If the `e` was, the exponent is the least that fits, as in `3e-1`. A comparison cannot know that, and takes either.

**Test.** `a_number_that_was_begun_out_of_bounds_gets_the_least_exponent_that_mends_it`.

**Cost.** The digits stay and their place moves, so 9.5 under a maximum of 5 becomes 0.95, where it had been about 4.5.
