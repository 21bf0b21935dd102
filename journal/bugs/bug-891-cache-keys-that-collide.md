# Bug 891: two values of `prompt_cache_key` could be made to share a cache

**How it showed.** An independent tester noted, by reading, that the key was hashed with FxHash. A pair that collides took a moment to make, and the second request was served from the first one's cache. That breaks T6.

It never crossed tokens, since caches are kept by user as well. It gave no wrong answer, since rows are reused only where the prompts' tokens are equal. But an application that keeps its own users apart by this key could have let one guess at another's prompts, through `cached_tokens`.

**Fix.** The hash is the standard library's keyed one, with a secret that is drawn at each start. Caches do not outlive a gateway.

**Test.** `test_two_cache_keys_that_are_made_to_collide_share_no_cache` in `tests/test_turns.py`.

**Checked independently.** By reading, and by running its test again.
