# Bug K47: an application's users could test guesses at each other's prompts

**Found by** the project's own list of limits.

**How it showed.** `cached_tokens`, or the time to the first token, told whether a prompt's start had lately been sent with the same token.

**Cause.** Caches were parted only by token and `prompt_cache_key`. The fields in which applications name their users were passed over.

**Fix.** With no `prompt_cache_key`, they are also parted by `user`, `safety_identifier` and `metadata.user_id`.

**Test.** `test_an_applications_users_cannot_test_guesses_at_each_others_prompts`.

**Cost.** A prefix that is declared by `cache_control` is computed once for each such user. A `prompt_cache_key` still shares it among all.

**Later.** Requests that name nobody now [have to repeat an answer](../shared-tokens.md). `test_nor_does_one_who_can_work_out_the_answer_to_a_guess` is expected to fail.
