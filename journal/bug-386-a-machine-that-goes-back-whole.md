# Bug 386: a gateway's machine that goes back whole can vouch for a tainted answer (open)

**How it showed.** By an independent reading of the fix of [bug 210](bug-210-taint-shown-on-a-hung-disk.md). A disk and a pin that go back together look sound. The gateway still asks every keeper that it can reach, so any one that took the taint puts it right.
If all of those are away and two others are up, the answer reads `audited` until one is back. An `unverified` is copied nowhere, so unless the roster has its cause it is lost.

**Why it is open.** To the gateway this is just a restart with some keepers away. It could wait for all of them at every start, but one dead auditor would then cost every earlier receipt after every restart, and a taint that no keeper could take would still be lost.
The runbook says not to put an old pin back.

**Test.** `known_issue_386_…` in `crates/node/src/gateway/answers/tests.rs`.
