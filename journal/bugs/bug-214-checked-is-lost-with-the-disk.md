# Bug 214: `checked` was lost with its gateway's disk

**How it showed.** After a lost disk, a `checked` answer read `unverified`.

**Cause.** Other nodes kept only bad news, so that no other gateway's word could vouch for an answer.

**Fix.** As `checked` is first shown, it is copied [as a taint is](bug-05-a-taint-lived-on-one-disk.md), with a MAC over the answer's name and whole route. The MAC's key comes of the gateway's own node key, so nobody else can make one.

**Test.** `test_what_a_check_found_outlives_a_kill_at_that_moment_and_any_disk` in `tests/test_gateway_disks.py`; `what_was_shown_outlives_disk_and_pin_at_any_one_keeper_and_nothing_less_is_said_meanwhile` and `no_other_node_can_make_an_answer_checked` in `crates/node/src/gateway/answers/tests.rs`.

**Cost.** The first look at a passed check waits for one more sync and a copy. A gateway that has a new key *and* has lost its disk believes no copy from before, since a thief could have made it.

**Checked independently.** No kill, cut or disk in `tests/promises/labels.py` took `checked` back. A stolen gateway could get round the MAC: bug [380](bug-380-a-stolen-gateways-copies-raised-labels.md).

**A test that this outdated.** `test_a_crash_keeps_what_was_settled_and_a_lost_disk_keeps_taints` wanted `unverified` after the lost disk even of an answer that had been drawn and shown as `checked`, as 54 of 300 were.
So it failed now and then. It now wants `checked` of such an answer, and `unverified` of any other as before. Both ways were seen to pass.

That change was checked independently, by reading and with one run. It is as strict: each earlier label still allows exactly one later one, and an `audited` answer must still turn `unverified`.

**Since then** [the rule for look-ups](../committed-labels.md) has taken the place of this fix, or of the part of it that decides what is shown. That entry says which tests took over.
