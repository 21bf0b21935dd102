# Bug 701: a sudden crowd is let in too far (open)

**How it shows.** The test of [bug 461](bug-461-no-limit-on-the-paces-wait.md) in `gateway/pace.rs` fails as it first was. The fix of [bug 620](bug-620-refused-with-room.md) had made it begin with an overload.

**Cause.** Until a crowd is an overload, every session is let in. If their prompts are long, none of them leaves in time, and by then there is an overload. So all get a 503, where a few could have been served.

**Why it stays.** No fix was tried. Sessions would have to wait for room outside an overload too, and count towards one while they wait. Undoing the fix of bug 620 would refuse requests in a pool that has room, which is worse.

**Test.** `known_issue_701_…` in `gateway/pace.rs`.
