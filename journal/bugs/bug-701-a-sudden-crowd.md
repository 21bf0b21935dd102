# Bug 701: a sudden crowd was let in too far

**How it showed.** In an independent check, the test of [bug 461](bug-461-no-limit-on-the-paces-wait.md) in `gateway/pace/mod.rs` failed as it first was. The fix of [bug 620](bug-620-refused-with-room.md) had made it begin with an overload.

**Cause.** Until a crowd is an overload, every session is let in. If their prompts are long, none of them left in time, and by then there was an overload. So all got a 503, where a few could have been served.

**Fix.** In an overload, a session *gives way* if even a much smaller crowd would keep it past its time. It is refused, and counts no more from that moment, whichever way its coin fell.
The rest then go faster. Only the clocks decide it, and outside an overload nobody gives way.

**Cost.** A session may be refused early for a crowd that would have gone a moment later.

**Tests.** `so_much_of_a_sudden_crowd_gives_way_…` and `nobody_gives_way_to_a_crowd_that_is_soon_gone`, in `gateway/pace/mod.rs`. No test on real processes counts how many of a crowd are served.

**The known-issue test, checked independently.** It had the first test's three crowds, its time limit and its lower bound of two sessions, but had lost its upper bound of 100.
The test that replaces it has all of those, for the sessions that leave, and three more crowds.

**Checked independently.** Of 40 requests with two choices and 4,000 tokens, one was served and the rest refused within 6 s, where all had been refused after 25 s. Beside a lasting crowd a bystander lost none of 70. The changed tests are as strict.
