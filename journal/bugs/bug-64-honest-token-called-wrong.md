# Bug 64: the scorer called an honest `q8` token wrong

**How it showed.** After "who like", about one honest SmolLM2 answer in 35 begins with the reference's 26th token. A drill with no cheater failed `right_answers`.

**Cause.** The allowance is 8 times a root mean square, over 16 runs and the 16 likeliest tokens. On such a row the error has a long tail, which a mean of 16 runs does not show.
This is the kind of the [one wrong answer in 85,000](../one-scorer.md), though that answer is lost.

With the present emulator those 16 runs happen to meet that row's tail, so the first case passes by luck. They miss that of "who and", one of 72 such prompts that were tried.

**Fix.** The allowance is as it was. A token beyond it is wrong unless honest arithmetic of the route's classes is *seen* to pick it, in one of 32 to 1,024 further runs. So only a token that honest machines do give is newly passed.
A token that they give more seldom than that can still be called wrong.

**Tests.** `a_token_that_honest_rounding_seldom_picks_is_right_and_one_that_it_never_picks_is_not`. The lost, repeated and unlikely tokens that were planted before are all still found.

**Checked independently.** The test fails without the search, and the planted tokens are still found. The allowance itself, which is unchanged, passes the 1,001st token after one of those two prompts.
