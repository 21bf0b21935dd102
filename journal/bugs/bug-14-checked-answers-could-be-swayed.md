# Bug 14: a `checked` answer could be swayed

**How it showed.** A `checked` coarse answer was swayed from "No" to "Yes", 10 times in 11.

**Cause.** A check allows the noise of the answer's class, and `check` alone left that coarse.

**Fix.** A request with `check` is served in `exact` unless it says `"exact": false`. A receipt has `exact`, and the chat page says which kind of `checked` it shows.

**Test.** `checked_answer` and its callers in `tests/test_exact.py`.

**Cost.** Such a request is slower, its tokens count twice, and it cannot reuse the caches of a coarse turn.

**Checked independently.** With `check` no longer implying `exact`, `tests/test_exact.py` fails. The tests that now say `"exact": false` ask for what they got before.
