# Bug 240: an answer that was made again counted its own prompt as cached

**How it showed.** In an independent record, 12 of 1,545 answers reported `cached_tokens` for a prompt that their user had never sent.

**Cause.** Since [bug 1](bug-01-audited-after-its-verdict.md), an unseen answer that is tainted is made again. The second making takes over the first's sound cache, and reported that. Nothing passed between users.

**Fix.** The response has the first making's count.

**Test.** `test_an_answer_that_is_made_again_does_not_count_its_own_prompt_as_cached`.
