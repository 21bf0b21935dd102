# Bug 38: a chat lacked its start token

**How it showed.** With a template that does not spell the start token, Gemma 3 answered 4 of 4 questions with rubbish, marked `checked`.

**Cause.** Only `/v1/completions` added the token. Some exporters take it out of the template, since llama.cpp adds it.

**Fix.** Chats, and the canaries that imitate them, go through `Text::prompt`, which adds the token unless it is there.
A SentencePiece file that names no start token gets llama.cpp's default, and any other that wants one and names none is refused.

**Tests.** `a_chat_has_one_start_token_*`, in `crates/text/tests/text` and `tests/test_right_answers.py`.

**Cost.** None.

**Checked independently.** By reading only. No way was found to a prompt of text that lacks the token.
