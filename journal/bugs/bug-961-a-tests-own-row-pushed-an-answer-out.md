# Bugs 961 and 911: two faults of tests

**961.** `a_disk_that_takes_nothing_stops_no_answer_and_is_caught_up_with_later` failed in a full run, and then in 10 of 80 runs on busy cores.

The tests' keepers note in a blank row that they have caught up, and sent that row to the book with their news. If the book took it before a save, it pushed one more answer out of a memory that the test has filled exactly: the very one that the test looks up next. Real keepers have no such row.

Now they keep it to themselves. No assertion has changed.

**911.** Found by an independent tester. A new question between gateways took the number that the tests in `crates/lab/tests/pools/thieves.rs` used for a roster, so three of them waited in vain. They have the new number.

**Checked independently.** The changed test is as strict, by reading.
