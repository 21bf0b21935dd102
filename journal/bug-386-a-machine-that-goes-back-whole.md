# Bug 386: a gateway's machine that goes back whole can vouch for a tainted answer (open)

**How it showed.** By an independent reading of the fix of [bug 210](bug-210-taint-shown-on-a-hung-disk.md). A disk and a pin that go back together look sound. The gateway still asks every keeper that it can reach, so any one that took the taint puts it right.
If all of those are away and two others are up, the answer reads `audited` until one is back. An `unverified` is copied nowhere, so unless the roster has its cause it is lost.

**Why it is open.** To the gateway this is just a restart with some keepers away. It could wait for all of them at every start, but one dead auditor would then cost every earlier receipt after every restart, and a taint that no keeper could take would still be lost.
The runbook says not to put an old pin back.

**Test.** `known_issue_386_…` in `crates/node/src/gateway/answers/tests.rs`.

**Checked independently.** Promise 4 allows a 503, so a fix is possible, but no small one. A start on a machine that went back sees just what a sound start sees, so whatever rule it follows holds at every restart.

- To keep a taint that was *shown*, those who must take it before it is shown and those whom a start must hear have to overlap. The ledger would do for both. Then no taint or `unverified` could be shown while the majority is away, and no earlier `audited` after a restart in an outage: each would be a 503.
- That still loses a taint that nobody took, and the answer reads `audited`. Only never saying `audited` of an earlier start's answer closes that, and every restart would then turn a window of answers `unverified`.

Waiting for the ledger at a start does not help by itself, since a taint may be with one auditor alone. Neither way was tried. The first is the lead, and needs `unverified` to be copied too.
