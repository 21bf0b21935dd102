# Bug 49: choices took all the caches

**How it showed.** Four requests with `n` = 16 held all 64 sessions, and other users got no answer. One with a large `max_tokens` booked them all, and held each other
user to one request at a time.

**The cause.** A request was admitted as one session before it was read, and the rest were added unchecked.

**The fix** came with [one admission](../one-admission.md): a request is read first, and takes only the sessions that fit in its user's share. One hole was left. A user's first
session may be longer than that share, and booked all its rows, so on a small pool it still held others to one request each. It now books its share at most.

**The tests** are `tests/test_cache_room.py`, and `many_choices_get_no_more_of_the_caches…` and `a_session_that_overbooks_the_caches…` in `admission.rs`.

**The cost.** Choices that do not fit take turns.

**Checked independently.** Twelve clients of one user sent 16 choices each, with long prompts, with 8,000 tokens and with unread streams. Another user got every answer, within 0.2 s.
