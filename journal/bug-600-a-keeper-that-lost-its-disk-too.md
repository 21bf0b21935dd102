# Bug 600: a keeper that has lost its disk too misleads a machine that went back whole (open)

**How it showed.** By an independent check of the fix of [bug 386](bug-386-a-machine-that-goes-back-whole.md). In an outage just an auditor and a verifier take the taint of a settled answer, and it is shown.
Before the ledger has it, the gateway's machine goes back whole and the auditor loses its disk. The start hears everybody but that verifier, and says `audited` until the verifier is back.

**Why it is open.** A keeper on an old disk says just what one says that was away. So the start would have to hear every keeper, and each restart with one node down would write off all answers that are looked up.
Or a taint would wait for three keepers, which moves the same gap one fault further and costs more 503s. As it is, it takes two lost states at once, a third node away, and an outage before.

**Test.** `known_issue_600_…` in `crates/node/src/gateway/answers/tests.rs`.
