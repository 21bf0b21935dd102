# Bug 570: a user that waited for its own audits kept everybody waiting

**How it showed.** By reading the fix of [bug 470](bug-470-long-audits-piled-up-again.md), and then on real processes with the limit of [bug 376](bug-376-audits-and-memory.md), which makes a user wait in the same way.
Each request of another user stood behind all of that user's.

**Cause.** New sessions look for a route one at a time, in order. One that waited for its own user's share kept that turn.

**Fix.** It gives the turn up.

**Test.** `tests/test_audit_memory.py`.

**Cost.** The requests of a user that is over its share start in no particular order.

**Checked independently,** by reading and by running its test: no break was found.
