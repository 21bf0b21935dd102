# Bug 13: `checked` was lost in a kill

**How it showed.** A user was told `checked`, the gateway was killed, and the receipt said `unverified` for good.

**Cause.** Only a taint was saved before it was shown.

**Fix.** A check that has passed takes effect when it is synced. If it cannot be, the receipt's `check` says so.

**Test.** `test_what_a_check_found_outlives_a_kill_at_that_moment_and_any_disk` in `tests/test_gateway_disks.py`, and `the_result_of_a_check_is_on_disk_before_it_is_shown` in `crates/node/src/gateway/answers/tests.rs`.

**Cost.** A check takes a sync longer, and none ends in `checked` while the disk is full.

**Checked independently.** By reading. It holds through a kill. No other node keeps `checked`, so it does not outlive the disk ([bug 214](bug-214-checked-is-lost-with-the-disk.md)).

**Since then** [the rule for look-ups](../committed-labels.md) has taken the place of this fix, or of the part of it that decides what is shown. That entry says which tests took over.
