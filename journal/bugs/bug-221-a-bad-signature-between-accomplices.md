# 221. A bad signature between accomplices

**Seen** by reading, and then in a test of the auditor. A gateway checked every MAC, but only the last stage's signature; each other was checked by the next stage.
If that is an accomplice, a cheater can send a good MAC with a bad signature. Its hop is then no evidence, so the two are stopped as if both had withheld, and the answer is tainted.

In a coarse class they gain nothing, since they could withhold. In `exact` it is a way round [the fix of bug 35](bug-35-withholding-neighbours.md).

**Fix.** A gateway checks every signature at every step, before it picks a token. A bad one fails the attempt, with a route penalty, and the request goes another way.
So such a hop alters no answer, and every hop that does can be evidence. Nobody is flagged for the bad signature itself, which proves nothing to a third party: it is a way of declining a step.

**Test.** `a_bad_signature_under_a_good_mac_fails_at_its_own_stage` in `crates/protocol/src/signed_hop.rs`. The auditor's test stays, for a signature that goes bad later.

**Cost.** About 30 µs for each stage and step.

**Checked independently.** By reading: a bad signature fails its step before any token is picked, and the trail of the steps before it is still drawn. No way was found to avoid a flag with it.
