# Bug 2058: after a change of address a volunteer was away for 26 s

**Found by** an independent test of the volunteer's program.

**How it showed.** A stage's only machine got another address. Streams through it ended with an error after 24 s.

**Cause.** It took leave over links that were bound to the lost address, and waited for TCP to give them up.

**Fix.** Any leave, whatever began it, ends at once if the route has changed and the old address is gone, or a gateway does not answer on it within 2 s. If the old address still works, it finishes its sessions as before. The machine was back after 4 s, and the stream whole.

**Test.** `test_it_takes_no_leave_…` in `tests/test_home_lines.py`.

**Cost.** None. The gateway sees a crash, which is no blame.
