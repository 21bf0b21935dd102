# Bug 210: a taint that was shown while the disk hung became `audited` after a kill

**How it showed.** A receipt said `tainted` while the book's disk hung. The gateway was killed, and no other node had a copy, or none answered. The receipt then said `audited`.

**Cause.** The pin moved only when a write had ended or failed, so a disk that hung stayed level with it. If the pin's disk hung too, the taint was shown all the same. And a start believed a level disk before it had heard anybody.

**Fix.** Three rules, which together leave no way from `tainted` to `audited`:

- A save that has taken 1 s while bad news waits, or 8 s in any case, puts the pin ahead of the disk. The next save that catches up makes them level.
- A label is taken back only once the disk has that, or the pin is ahead. Failing both, a taint is shown once *every* [keeper](bug-05-a-taint-lived-on-one-disk.md) has it. Until then the receipt gets 503, and a response says `unverified`.
- After any start, an earlier answer that is not known to be tainted gets 503 until the gateway has heard the ledger, a gateway that has, or any two keepers. One of those two may have lost its disk.

**Test.** `test_a_taint_that_was_shown_while_all_disks_hung_is_not_forgotten_by_a_start_that_reaches_nobody` in `tests/test_gateway_disks.py`; `while_disk_and_pin_hang_a_label_is_taken_back_only_if_no_start_can_miss_that` and
`bad_news_that_was_shown_while_the_disk_hung_is_not_vouched_against_after_a_kill` in `crates/node/src/gateway/answers/tests.rs`.

**Cost.** A kill during such a save counts as a lost disk. With all disks hung and any keeper away, a new taint reads as 503. A gateway that restarts and reaches fewer than two other trusted nodes serves, but refuses look-ups of earlier answers.

**Checked independently.** By reading, and with `tests/promises/labels.py`. A failed write could leave the pin level: bug [382](bug-382-a-pin-that-was-not-far-enough-ahead.md).

**Since then** [the rule for look-ups](../committed-labels.md) has taken the place of this fix, or of the part of it that decides what is shown. That entry says which tests took over.
