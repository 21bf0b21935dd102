# Bug 842: the `openai` package counted a choice's first log-probability twice

**How it showed.** Found by an independent tester. With `n=3`, `chat.completions.stream()` gathered five entries for a choice of four tokens, in 26 of 30 requests. The text and the raw chunks were right.

**Cause.** The first token rode in the chunk that opened its choice. Unless that is the stream's first chunk, the package both starts from it and appends it. OpenAI opens each choice with an empty chunk.

**Fix.** A first token that is not the first choice's comes after all the openings.

**Test.** `test_the_stream_helper_of_openai_gathers_each_log_probability_once` in `tests/test_choices.py`.

**Cost.** One more chunk.

**Checked independently.** 120 of 120 streams equalled the unstreamed answers, with `n` up to 16, tools and stops.
