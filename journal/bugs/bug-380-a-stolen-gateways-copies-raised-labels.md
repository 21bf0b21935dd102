# Bug 380: a stolen gateway's copies raised another gateway's labels

**How it showed.** By an independent reading of the fix of [bug 214](bug-214-checked-is-lost-with-the-disk.md). A peer's page could make any answer `checked`, with no MAC, at a gateway that had just started.
A copy that it pushed could call an answer `exact`, keep it out of the list of tainted ones, or end an open one, which then read `audited` though nothing was sampled.

**Cause.** A page's rows were merged whole. The rule for copies was applied only to those that were pushed, and kept too much.

**Fix.** Every copy that comes in passes one filter. It keeps neither trust but a taint, nor `exact`, nor that an answer was withdrawn, nor the end of an answer of this start.

**Test.** `a_stolen_gateways_copies_make_no_answer_better_and_hide_none` in `crates/node/src/gateway/answers/tests.rs`.

**Cost.** After a lost disk a tainted answer no longer says that it was `exact`, and a list may have one that was made again and never shown.

**What a thief can still do.** Fill the ledger's and the other nodes' room for copies with its own, since it has the gateways' secret. A taint that is then lost with a disk reads `unverified`.

**Checked independently.** A reading of the filter found three lies that it still let through: [bug 450](bug-450-a-stolen-gateway-hid-tainted-answers.md).
