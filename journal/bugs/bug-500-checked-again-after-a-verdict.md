# Bug 500: after a machine goes back whole, an answer that a verdict tainted can read `checked` again

**How it showed.** While [bug 386](bug-386-a-machine-that-goes-back-whole.md) was being fixed. An answer passes a full check, and a volunteer on its route is flagged later, so it reads `tainted`.
The gateway's machine goes back to between the two, and starts while the ledger, and everybody who knows of the taint, is away. The receipt says `checked`, with `"current": false`, until one of them is back.

**Why it stayed open.** The answer was recomputed and is right, so the label goes back but does not lie. Such a start sees just what a sound one sees, so the rule for `audited` would have to hold at every restart in an outage.
It could turn `checked` into `unverified`, which is [bug 13](bug-13-checked-was-lost-in-a-kill.md) again, or refuse for as long as the outage lasts, which breaks promise R11. Both would be common, and this takes three faults at once.

**No rule keeps every promise.** Let the taint be shown while some keepers are away, and let the next start hear only those. After a sound restart with no verdict it hears the same, and has the same bits.
In one case only `checked` does not go back, and in the other only `tainted`. So either that start refuses, or the taint was not shown. Both are a 503 from a gateway that is up, for as long as other nodes are down, against R11; the second also withholds a verdict that anybody can read.
Since [bug 563](bug-563-a-machine-that-goes-back-forgets-revocations.md), any keeper that any gateway has told of the flag ends it, which is a little narrower.

**Fix.** Promise R11 gave way: under [the rule for look-ups](../committed-labels.md) nothing is shown without a majority, and with one the verdict is read first.

**Test.** `a_machine_that_goes_back_whole_in_an_outage_calls_nothing_checked` in `crates/node/src/gateway/answers/tests.rs`.
