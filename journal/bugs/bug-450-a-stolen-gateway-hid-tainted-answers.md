# Bug 450: a stolen gateway could still hide a tainted answer from its user's list

**How it showed.** By an independent reading of the fix of [bug 380](bug-380-a-stolen-gateways-copies-raised-labels.md). There were three ways to lie in a copy.

- Serials follow the date, so a thief could save a row for an answer that was yet to be given, under another user. The disk kept that user, and the list of tainted answers lacked the answer though it was called complete.
- It could end an answer that was open at a crash in 1970, which put it outside the list's window.
- It could make any receipt say `"served_by": "gateway"`.

**Fix.** A copy of an answer that this start has not given is dropped. So is an end that comes before its answer began. No copy says who computed an answer, but under a passed check's MAC.

**Test.** `a_stolen_gateway_hides_no_answer_…` (two) and `a_stolen_gateway_cannot_pass_…` in `crates/node/src/gateway/answers/tests.rs`.

**Cost.** An answer that the gateway computed only in part no longer says so after a lost disk, unless it is `checked`, nor at another gateway while its own is away.

**What a thief can still do,** by reading. It can taint an answer, or add to its route. It can also send a false route or passed check, so that a true `checked` reads `unverified` after a lost disk. None of those makes an answer look better.

**Checked independently.** By reading each field of a copy. The three ways above are closed, but made-up rows could still push a real one out of a list: [bug 501](bug-501-made-up-taints-hid-real-ones.md).
