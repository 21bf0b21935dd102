# Bug 381: one keeper could hold up the others, and fill them with junk

**How it showed.** By an independent reading of the fix of [bug 5](bug-05-a-taint-lived-on-one-disk.md).

- While one keeper's pages were slow or endless, no other keeper was heard. Every earlier receipt got 503, and the pages piled up in the gateway's memory.
- What a stolen auditor made up named no real answer, but was saved and passed on to the ledger and every keeper. Dated far ahead, it would have crowded the true copies out for good.

**Cause.** An exchange gathered all of a keeper's pages, under a lock that all exchanges share. A mask spoils a forgery, but does not show it.

**Fix.** Each page is compared by itself, and the lock is never held while a keeper is awaited. A keeper that has not done in 10 s counts as away until it has. An auditor's or a verifier's copies bear a MAC, and the rest are dropped.

**Test.** `a_keeper_whose_pages_never_end_…`, `over_many_pages_two_gateways_…` and `a_lone_keeper_can_neither_make_a_copy_up_nor_change_one` in `crates/node/src/gateway/answers/tests.rs`.

**Cost.** An update has one more field: in the ledger, the pin and the keepers' files.

**Checked independently.** A reading of the fix found no fault. No label went back in 28 rounds of `python tests/promises/labels.py SEED 420`, with seeds 451 and 452, which do not aim at this bug.
