# Bug 2682: a volunteer with an old pool file dropped its binding

**Found by** an independent reading of the fix of K39, which caused it.

**How it showed.** A volunteer started from a pool file older than a verifier's rotation. A restore had lost it, and the pool turned it away.

**Cause.** It showed and kept only a binding that its own pool file could vouch for.

**Fix.** It shows whichever it has for its key, since gateways check it anyway. One that it cannot check gives way to the next.

**Test.** `test_a_volunteer_with_a_pool_file_from_before_a_theft_…` in `tests/test_thefts.py`.

**Cost.** None.
