# Bug 920: `checked` was lost by a lost disk and a later key

**How it showed.** An independent tester, at b9ecbc0, started a pool's only gateway on an empty or an old disk, looked nothing up, replaced its key, and started it on the same disk. All its `checked` answers read `unverified`.
So did those of a gateway whose peer had been away since before the checks.

**Cause.** A start saves the checks that come back from copies, since a later key [believes no copy](bug-560-checked-is-lost-with-key-and-disk.md). A copy's MAC covered the answer's stub, which only other gateways keep. Without that it could not be verified until a user brought the receipt.

**Fix.** The copy holds the stub, encrypted with AES-SIV under the key that made the MAC, whose place the tag takes. So a keeper learns no more than the stub's length, and can make or move no copy.
A start that has found its disk lost saves each check that its present key can open.

**What is left, as part of bug 560.** A start that sees no loss does not do so: if a thief has the present key, and nobody knows yet, his copies would go onto a sound disk, and outlast `rotate`.
So after a whole machine has gone back, pin and all, or after a start that ended before it heard the keepers, a later key keeps only the checks that were looked up, that another gateway had, or whose answers had other news on the disk.
The case `with_pin` of the test below shows that, and is expected to fail. A start on a lost disk with a key that is already stolen cannot tell the thief's copies from its own, as a look-up never could. The runbook's clean machine is the cure.

**Tests.** `test_what_a_check_found_outlives_the_disk_and_a_later_key_of_a_lone_gateway` in `tests/test_gateway_disks.py` fails without the fix.
In `crates/node/src/gateway/answers/tests.rs` are `a_check_outlives_a_lost_disk_and_a_later_key_…` and `a_lost_disk_saves_no_check_of_another_answer_route_or_key`.

**Checked independently.** The first 13 cases pass. Through four more sequences of empty, old or damaged disks and new keys, 80 of 80 answers stayed `checked`, and none of 40 others became so.

**Since then** [the rule for look-ups](../committed-labels.md) has taken the place of this fix, or of the part of it that decides what is shown. That entry says which tests took over.
