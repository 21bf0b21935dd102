# Bug 560: `checked` is lost if a gateway's key and disk are both replaced

**How it showed.** In `record.py --seed 603 --duration 200 --model stand-in --rate 30 --rarer 20 --faults machines --more errands,oddities`, at 9d2a8b1. After `rotate`, the runbook starts a gateway on a clean machine.
Its earlier `checked` answers then read `unverified`. No taint was lost, and no label rose. Seed 601 showed the same where the disk was lost first, and the key replaced later: a copy was checked again at each look.

**Cause.** Other nodes' copies of a passed check bear a MAC from the gateway's own key ([bug 214](bug-214-checked-is-lost-with-the-disk.md)), and the new key cannot check that.

**Why it stayed open.** It could, if it were given the old key or a secret that outlasts it. But a key is replaced because a thief may have it, since a time that nobody knows. With it the thief can make the very copies that the gateway makes, for any answer.
An auditor's signature would not help: it says that some hops passed, and only the gateway knows which answer those made, and that they were all of it. So whatever believes the true copies believes the thief's, and the clean gateway would call a wrong answer `checked`.
That is worse than `unverified`. A user can still have such an answer [compared](../../docs/using.md#compare-an-old-answer), and a gateway that keeps its disk keeps its checks.

**A second attempt.** Each start could draw a key that never reaches a disk, be named by its hash, and sign its checks with it. A receipt names its start, so a new node key could check those, and a thief could vouch for no real answer.
But a thief can start a gateway too, hand out wrong answers, and sign for them. That leaves at every other node just what an honest start leaves, since none of them sees what a user got. So it was not built: no rule can tell the two apart.

**What is fixed.** Seed 601's order. A check that comes back from a copy, under the key that made it, now goes onto the disk before it is shown. A later key then needs no copy.
`a_new_key_keeps_a_check_that_was_shown_from_a_copy_…` in `crates/node/src/gateway/answers/tests.rs` shows that. It costs one sync at the first look-up.

**Checked independently.** By reading only: nothing is saved as `checked` without this gateway's own MAC on the receipt and its routes, and a later taint still wins.

**The other order is fixed too.** In the record of seed 641 at 124b343, an answer read `checked` after the new key, and `unverified` after an old disk a minute later: its only copies were the old key's.
An answer can now have a copy for each of four keys. A start makes new ones of the checks on its disk, as it evens out with the keepers. And one on a lost disk saves each check that its key can verify as the copy comes,
without waiting for a look-up, if another gateway has the answer's receipt. So only the present key is ever believed, and a key and a disk can be lost in either order, with one start between them.
`test_what_a_check_found_outlives_a_disk_that_is_lost_after_a_start_with_a_new_key` in `tests/test_gateway_disks.py` shows it, as does `a_check_outlives_a_new_key_and_a_lost_disk_in_either_order_…`.

**Why both at once stayed open.** The second attempt was later written, and dropped for the reason above: a thief's own start, with answers that nobody recomputed, would read `checked` at the clean gateway.
Letting keepers vouch for the copies that they took before `rotate` is worse, since the theft came before that, and it would raise the honest gateway's answers too.
Nor would an auditor's signature do. A receipt does not bind the answer's text, so a thief can hand out a wrong text under the receipt of a right one. Any rule that keeps the right one `checked` says so to the thief's victim too.
That is so today if the gateway keeps its disk, and is a reason for the runbook's clean machine.

**Recorded again,** once each, with the options in [the record](../promise-record.md). In seed 641 no `checked` was lost, in 1,377 looks after a new key and a lost disk. Seed 640, whose new keys start on bare machines, still shows it.
Seed 641 broke two other checks. Two wrong answers of a stopped pair ended `unverified`, as in [bug 8](bug-08-stop-and-past-answers.md). And one honest coarse answer of 1,873 was off by 1.10 times its route's noise, which was the recorder's [bug 922](bug-922-the-recorder-allowed-too-little-noise.md).

**Two gaps in that fix** were [bug 920](bug-920-a-lost-disk-and-a-later-key.md), where no other gateway had the receipt, and [bug 921](bug-921-a-fifth-key.md), from the fifth key on. The first says what is left of it.

**Closed by rule.** Every attempt above failed on one question that no node can answer, and the operator can: was the key stolen? `rotate` now takes it for stolen unless told `--routine`, and the pool file says which.
A passed check is signed with the gateway's key, and counts only from the ledger, which takes none from a replaced key. So it outlives any disks and any number of routine keys.
After a theft, that key's answers are `unverified`, on the gateway's own disk too, since a thief can hand out a wrong text under a right answer's receipt.
The renewal of copies under each new key, and the saving of copies after a loss, are deleted, with their tests. See [the rule for look-ups](../committed-labels.md).

**Test.** `test_what_a_check_found_outlives_the_disks_and_keys_of_a_lone_gateway_unless_its_own_key_was_stolen` in `tests/test_gateway_disks.py`;
`a_check_outlives_any_disk_and_any_number_of_keys_…` and `a_replaced_key_says_nothing_more_…` in `crates/node/src/gateway/answers/tests.rs`.
