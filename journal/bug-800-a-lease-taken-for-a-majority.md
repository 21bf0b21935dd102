# Bug 800: a gateway with no state caught up from a leader that had lost its majority (open)

**How it showed.** In seed 624 of [the record](promise-record.md#at-eaa631d-the-last-programs). A gateway with no disk and no pin started just after its peer was killed and the ledger lost its majority. It gave 30 answers in that outage.

**The check is right.** It was first blamed for allowing no time for a lease. But F10 says that such a gateway refuses if it "reaches neither a majority nor a running peer", and this one never did.
Promise 4 allows 2 s for marking answers, and none for this.

**Cause.** A gateway counts as caught up with its first answer to a report (`Peers::keep` in `gateway/api/catch_up.rs`). The leader gives that without asking anybody, for 700 ms after it last heard a majority (`LinkHandler::settle`).
While its clock runs true no other leader can exist by then, so no roster is known to have been stale. But the ledger's reads trust no clock, and this does.

**The likely fix** is to wait also for one linearizable read after the start.

**Test.** `test_a_bare_gateway_that_reaches_only_a_leader_without_its_majority_refuses` in `tests/test_stale_leader.py` is expected to fail. It holds the gateway's dials until the followers are dead. With 2 s more before they go on, it passes.
