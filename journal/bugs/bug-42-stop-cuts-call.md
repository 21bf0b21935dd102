# Bug 42: a stop string cut a call

**How it showed.** With `stop: ["\n"]`, a call became the content `<tool_call>`.

**Cause.** Stop strings applied wherever the grammar allowed an end, which it does inside the mark that opens a call, and inside a number.
It allows none inside a character, so with tools a stop string such as `é` could also be missed.

**Fix.** The decoder knows which part of an answer is words, and looks for stop strings only there. What may be the start of a call is held until that is known.

**Tests.** `a_stop_string_ends_words_and_no_call_however_the_text_is_cut`, and three tests in `tests/test_right_answers.py`.

**Cost.** A stop string that begins as a call does is acted on a few tokens later. The text is the same.

**Checked independently.** By reading only, with calls in bare JSON and rewinds in mind. Nothing was found.
