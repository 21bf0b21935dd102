# Bug 800: a gateway with no state caught up from a leader that had lost its majority

**How it showed.** An independent record found it, in seed 624 of [the record](../promise-record.md#at-eaa631d-the-last-programs). A gateway with no disk and no pin started just after its peer was killed and the ledger lost its majority. It gave 30 answers in that outage.

**The check is right.** It was first blamed for allowing no time for a lease. But F10 says that such a gateway refuses if it "reaches neither a majority nor a running peer", and this one never did.
Promise 4 allows 2 s for marking answers, and none for this.

**Cause.** A gateway counted as caught up with its first answer to a report (`Peers::keep` in `gateway/api/catch_up.rs`). The leader gives that without asking anybody, for 700 ms after it last heard a majority (`LinkHandler::settle`).
While its clock runs true no other leader can exist by then, so no roster is known to have been stale. But the ledger's reads trust no clock, and this did.

**Fix.** After its first lease a gateway also waits for one linearizable read (`Ledger::heard`), which only a majority can answer. Until then it goes by its peers and its disk, as in any outage.

**Test.** `test_a_bare_gateway_that_reaches_only_a_leader_without_its_majority_refuses` in `tests/test_stale_leader.py`. It holds the gateway's dials until the followers are dead.

**Cost.** One more read at each start.

**Checked independently.** A bare gateway caught up under a flood of reads, and in 2.2 s at a round trip of 500 ms (1.7 s before). Through a proxy that stalls each piece for half a second it took 19 s or more, against 4 to 6.
