# Bug 890: Ctrl-C waited ten minutes for a gateway that hangs

**How it showed.** An independent tester suspected it, by reading. With one gateway stopped by SIGSTOP, an idle volunteer had not left 90 s after Ctrl-C.

**Cause.** A gateway held the call to leave until it could do without the volunteer, so silence meant "wait". The kernel of a paused gateway keeps its links alive.

**Fix.** A gateway replies at once, with `NotYet` while it needs the leaver, who asks again. After 30 s of silence the leaver names that gateway in its log, and stops "with work unfinished". No message has changed its format.

**Test.** `test_a_leaver_gives_up_on_a_gateway_that_hangs` in `tests/test_volunteer.py`.

**Cost.** Leaving takes up to 0.8 s longer. To a gateway that wakes later, it is as if the volunteer had crashed.

**Checked independently.** Its test passed again. A volunteer with this fix, at a gateway without it, gives up after 30 s in mid-stream.
