# Bug 600: a keeper that had lost its disk too misled a machine that went back whole

**How it showed.** By an independent check of the fix of [bug 386](bug-386-a-machine-that-goes-back-whole.md). In an outage just an auditor and a verifier take the taint of a settled answer, and it is shown.
Before the ledger has it, the gateway's machine goes back whole and the auditor loses its disk. The start hears everybody but that verifier, and said `audited` until the verifier was back.

**Cause.** A keeper on an old disk said just what one says that was away. A pin would not tell them apart, since a keeper's machine can go back whole too.

**Fix.** A keeper can lose its copies only by starting again, or, if it is a gateway, by a loss that it sees. Each such *run* has a number, and begins as not caught up. That is kept in memory alone.
A running gateway asks each keeper for its run twice a second. It gives a new one all that it lacks, and then tells it so, but only if the gateway is sure of its own book.
A start says `audited` of an earlier answer if it has heard all keepers, or one that has caught up in every quorum. Otherwise the answer turns `unverified`, as for bug 386, so there is no new 503.

**Test.** `test_a_machine_that_goes_back_whole_does_not_vouch_on_the_word_of_a_keeper_that_lost_its_disk` in `tests/test_gateway_disks.py`.
`no_keeper_that_goes_back_too_…` in `crates/node/src/gateway/answers/tests.rs` tries each loss with every set of keepers that is heard, and `a_running_gateway_catches_up_a_keeper_…` shows that a restart counts again.

**Cost.** If a keeper restarts while a gateway is down, and another is away when that comes back, earlier `audited` answers turn `unverified` if they are looked up before it returns. Two verifiers alone do not cause that.
A restart of the whole pool with one trusted node missing does, at every start until that node is back or the gateway has run for a retention window.

**What it does not cover.** If every holder of a taint loses its disk before a running gateway has given it back, and the gateway's machine goes back whole, nothing is left of it anywhere.

**Checked independently.** An auditor or a verifier lost its copies, and then the gateway went back whole twice: never `audited`, in 4 runs. The changed tests are as strict, by reading.
