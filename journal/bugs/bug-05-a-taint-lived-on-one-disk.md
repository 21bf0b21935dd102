# Bug 5: a taint lived on one disk

**How it showed.** A gateway lost its disk in an outage, and an answer went from `tainted` to `unverified`, or forgot a replacement that was later flagged.

**Cause.** Only the ledger was told, through a queue on that same disk, and it kept only 16,384 updates.

**Fix.** The *keepers* are the other gateways, the ledger, and each auditor and verifier by itself, in a file of its own that needs no majority. A taint or a later route is shown only once it is synced, and a keeper has saved it, or trying has failed for up to 2 s.
It goes on being offered to all of them, and the pin beside the gateway's key holds up to 1,024 pieces that the ledger lacks. A verdict's taint is written to the answer's own row as it is first shown.
After a start the book and each keeper give each other what they lack. If the pin cannot say who has it all, a gateway that has lost its disk waits for every keeper. Other gateways keep the whole retention window, and the rest up to 524,288 entries.
An auditor's or a verifier's copies bear a MAC from the gateways' secret, so that it cannot make one up.

**Test.** `test_a_taint_from_an_outage_outlives_every_disk_in_turn` and `test_a_taint_outlives_its_disk_in_any_one_other_place` in `tests/test_gateway_disks.py`; `a_lost_disk_takes_back_no_taint_and_forgets_no_replacement_that_any_keeper_has` and `news_that_only_the_disk_has_is_sent_again_after_a_start` in `crates/node/src/gateway/answers/tests.rs`; `the_ledger_keeps_the_updates_of_a_whole_window_once_each`.

**Cost.** The end of an answer that had several routes, as most with `n` > 1 have, waits for a sync and a copy. So does the first look at a taint. Auditors and verifiers sync each copy. With disk and pin both lost, earlier receipts get 503 while any keeper is away.

**Open.** A gateway that reaches no other trusted node, and then loses both its disk and its pin, loses the taint; so does one that loses only its disk after over 1,024 such taints, or after 262,144 later updates, which push it out of memory. The answer is then `unverified`, and lists are not `complete`.
The last case of `test_a_taint_outlives_its_disk_in_any_one_other_place` shows it. Since the fix of [bug 386](bug-386-a-machine-that-goes-back-whole.md) that cannot happen to a taint that was shown of a settled answer, unless its keepers lose their disks too, as they do in that test.

No fix is possible for the rest. Take two runs that differ only in whether an audit taints an answer while its gateway reaches nobody, and then destroy that gateway's disk and pin. All that is left is the same in both, so the receipt must say the same in both.
`tainted` would be false in one, and a 503 for ever is no better than `unverified`. The taint could only be kept from being *shown*, and then the user of a wrong stream would not be warned at all.

**Checked independently.** A start with a date that was ahead threw the copies away ([bug 213](bug-213-wrong-date-at-a-start.md)).
The keepers were attacked by reading, which found bugs [381](bug-381-one-keeper-held-up-and-filled-the-others.md) and [383](bug-383-a-keeper-took-the-last-of-a-full-disk.md), and with `python tests/promises/labels.py SEED SECONDS`, under which no label went back, but which found bug [387](bug-387-a-flipped-version-left-the-book-without-a-disk.md).

**A gap in that argument, closed.** It says nothing of a gateway that keeps its pin. After 1,024 updates of any kind, such as later routes, the pin held none at all, and a lost disk then lost the taint.
It now keeps the earliest 1,024 taints that no keeper has. `a_taint_that_no_other_node_has_outlives_its_disk_…` in `crates/node/src/gateway/answers/tests.rs` shows it.

**Another, not closed.** The two runs do differ at the auditor that found a hit, just before the link went. If each audit brought the taint to keep in that case, the auditor would have it. That was not built, and would not cover a taint for withheld tensors, which the gateway decides.

**Checked independently again.** A taint that nobody else had outlived about 1,400 later routes and one or two empty disks, in 3 of 3 runs. Before the fix it was lost.

**Closed by rule.** Since [the rule for look-ups](../committed-labels.md), a taint is shown only once a majority has it, so none that was shown can be lost with a disk. Before that a look-up gives 503, with a warning.
The copies described above remain, to bring such a taint to the ledger. A taint whose every copy is destroyed before then is a limit of the fault model, by the two runs above, and `docs/limits.md` has it.
`test_a_taint_whose_every_copy_is_destroyed_before_it_is_saved_leaves_nothing_vouched_for` in `tests/test_gateway_disks.py` holds the safe behaviour, in the place of the test that was expected to fail.

**The tests named above went with that design.** Their successors are in `tests/test_warnings.py`.
