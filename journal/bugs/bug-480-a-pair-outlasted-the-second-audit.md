# 480. A pair could outlast the audit that was made again

**Seen** by reading the fix of [bug 400](bug-400-an-outage-excused-a-pair.md), and then in a test of the dispatcher; not on real processes. Whether the pair still had to hold its hop was asked as the second audit *ended*.
Its own silence keeps that audit waiting. So in a busy pool, or with a user's help, even the shortest outage of the auditors erased a draw.

**Fix.** It is asked as that audit begins, just as for the first.

**Cost.** An honest volunteer that drops the hop between the two moments has every hop drawn for a while.

**Test.** `a_pair_cannot_outlast_the_audit_that_is_made_again` in `crates/dispatch/tests/gateway/withholding.rs`.

**Checked independently.** By reading it held. It has since been replaced: no hop of an open draw is excused by its age ([400](bug-400-an-outage-excused-a-pair.md)).
