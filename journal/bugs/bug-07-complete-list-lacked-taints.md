# Bug 7: a complete list lacked taints

**How it showed.** After a lost disk `/v1/tainted` was empty, and said `"complete": true`.

**Cause.** Nothing noticed that an earlier start's rows were gone.

**Fix.** It was already gone when this round began: a list is complete only from when the book was last opened. Taints that had been shown now also come back into the list, from another gateway's copies.

**Test.** `a_list_is_complete_only_from_after_every_answer_that_it_lacks` in `crates/node/src/gateway/answers/tests.rs`, and `test_a_taint_from_an_outage_outlives_every_disk_in_turn`.

**Checked independently.** A start with a date that was behind brought it back ([bug 213](bug-213-wrong-date-at-a-start.md)).
