# Bug 921: a gateway's fifth key made no copy of a check

**How it showed.** An independent tester, at b9ecbc0, replaced a gateway's key four times within one retention window, and then emptied its disk. Its `checked` answers read `unverified`.

**Cause.** An answer has room for four copies of its check, the first were kept, and only the present key's counts.

**Fix.** Each copy has a number, one above the highest that its gateway knows for that answer, and the four highest are kept. Merging now gives the same in any order.
A stolen gateway can push true copies out with high numbers. That raises no label, and it could already void them by adding to the answer's route.

**Tests.** `test_what_a_check_found_outlives_a_disk_that_is_lost_under_a_fifth_key` in `tests/test_gateway_disks.py` fails without the fix. `a_check_outlives_any_number_of_keys_and_then_its_disk` goes on to the tenth.

**Checked independently.** With up to six replaced keys, and lost disks between them, 40 of 40 answers stayed `checked`.

**Since then** [the rule for look-ups](../committed-labels.md) has taken the place of this fix, or of the part of it that decides what is shown. That entry says which tests took over.
