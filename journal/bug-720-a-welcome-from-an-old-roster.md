# Bug 720: a gateway that is behind welcomes a revoked volunteer (open)

**How it showed.** In seed 620 of [the record](promise-record.md#at-eaa631d-the-last-programs). A gateway came back with an old disk in an outage, 4 s after it had confirmed an invitation's revocation. That volunteer started again just then, and said "Joined as".
It got no work, since a gateway that is behind takes no token.

**Cause.** `hold_back` covers HTTP alone. A hello on a volunteer's link is answered at once (`gateway/core/handler.rs`), from a roster that the pin has shown to be old. Such a volunteer is then connected, as [bug 721](bug-721-a-revoked-volunteer-works-on-in-an-outage.md) needs.

**Why it is open.** It was found after the programs' last change, and no fix was tried. The likely one is to say `NotYet` to every hello until the gateway has caught up.

**Test.** `test_a_gateway_that_is_behind_welcomes_no_revoked_volunteer` in `tests/test_gateway_disks.py` is expected to fail.
