# K82: a canary that added few tokens repeated them

**Who found it.** A reading of how prompts are made up.

**Cause.** A prompt that is too short to be new by chance is listed on disk, but what followed a prefix or an earlier turn was granted unlisted. After one prefix, whole prompts could come twice.

**Fix.** Additions are listed too. When none of a length is left, the whole prompt is listed instead, so it is still new.

**Cost.** Every session that adds up to 16 tokens leaves 20 ms later, or a canary would leave later than the rest.

**What is left.** A prefix and one token make only as many prompts as the model has words. After that a canary has to repeat one, be longer than its request, have a row that is no token's, or be left out against the coin.
A first row may be no token's, because it always travels as a row. One after a prefix would show in the size of its message.

**Tests.** `a_few_tokens_that_are_added_to_a_prefix_or_a_turn_do_not_come_twice` and `known_issue_k82_single_tokens_to_add_to_a_prefix_run_out` in `crates/gateway/src/language/canary.rs`.
