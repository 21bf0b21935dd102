# Bug 2400: a stop string that began before `min_tokens` was missed

**Found by** the project's own list of limits.

**How it showed.** The answer went on past it.

**Cause.** Before `min_tokens` the decoder was given no stop strings, so it held back no beginning of one.

**Fix.** It holds them back, and counts a stop string that ends after `min_tokens`.

**Test.** `test_a_stop_string_counts_if_it_ends_after_min_tokens`.

**Cost.** None.
