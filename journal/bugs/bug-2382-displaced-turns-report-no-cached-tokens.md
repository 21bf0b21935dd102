# Bug 2382: a displaced later turn reports no cached tokens

**Who found it.** A recorded run that held later turns to their promise.

**How it showed.** `cached_tokens` was 0 for the later turns of one conversation in fifty, though their rows were reused.

**Cause.** An answer whose place a canary took was entered with no cached tokens.

**Fix.** It reports the rows that its canary reused, like any other answer.

**Test.** `test_a_later_turn_says_how_much_of_it_was_cached` in `tests/test_displaced.py`.

**Cost.** None.
