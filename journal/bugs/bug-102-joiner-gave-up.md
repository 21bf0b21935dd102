# Bug 102: a newcomer gave up at a gateway that was catching up

**How it showed.** `test_a_joiner_says_what_it_waits_for_while_a_new_pool_lacks_a_verifier` failed after the fix of [bug 6](bug-06-serving-on-an-old-roster.md).

**Cause.** Such a gateway cannot know whether an invitation is revoked, and answers 503. A volunteer with no files yet took that for final, and exited.

**Fix.** It says what it waits for, and asks again each second. That test shows it, unchanged.
