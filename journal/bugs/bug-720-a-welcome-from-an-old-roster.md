# Bug 720: a gateway that is behind welcomed a revoked volunteer

**How it showed.** An independent record found it, in seed 620 of [the record](../promise-record.md#at-eaa631d-the-last-programs). A gateway came back with an old disk in an outage, 4 s after it had confirmed an invitation's revocation. That volunteer started again just then, and said "Joined as".
It got no work, since a gateway that is behind takes no token.

**Cause.** `hold_back` covered HTTP alone. A hello on a volunteer's link was answered at once (`gateway/core/handler.rs`), from a roster that the pin has shown to be old. Such a volunteer is then connected, as [bug 721](bug-721-a-revoked-volunteer-works-on-in-an-outage.md) needs.

**Fix.** A hello waits up to 4 s for the gateway to catch up, and else gets `NotYet`. The revocations are looked at again under the lock that makes the volunteer present, since one may have come meanwhile.

**Test.** In `tests/test_gateway_disks.py`: `test_a_gateway_that_is_behind_welcomes_no_revoked_volunteer`, `test_a_gateway_with_no_pin_answers_a_hello_…` and `test_a_revocation_overtakes_a_hello_…`.

**Cost.** After a start in an outage, volunteers are welcomed only when tokens are taken, 0.3 to 1.8 s later. A request waits for its route meanwhile.

**Checked independently.** In 18 rounds of random kills and old or empty disks, a revoked volunteer was never welcomed.
