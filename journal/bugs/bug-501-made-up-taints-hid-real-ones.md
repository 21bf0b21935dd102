# Bug 501: a stolen gateway could push a tainted answer out of its user's list

**How it showed.** By an independent reading of the fix of [bug 450](bug-450-a-stolen-gateway-hid-tainted-answers.md). A thief can save made-up tainted answers of any user, a page's worth or more.

- Their rows could be early while their receipts said that they were late. The first page then sent the user past all real ones, and was called complete.
- They could fill the millisecond of a real one. A page ends between two milliseconds, so the rest of that one was skipped.

**Fix.** A copy keeps its receipt only if that names its row. A gateway whose page would end inside its first millisecond gives none, so the list is not `complete`.

**Test.** `a_stolen_gateway_pushes_no_answer_out_of_a_list_that_is_complete` in `crates/node/src/gateway/answers/tests.rs`.

**Cost.** None without a thief. With one, a user's list can be incomplete until those rows expire.

**Checked independently.** With the receipt kept whatever row it names, the test fails: a made-up answer comes first.
