# 19. Hits of a gateway that started in an outage

**Seen.** The same 48 hits flagged a long-serving volunteer, or failed to if their gateway had started during the outage.

**Cause.** A hit is counted among the hops begun since the judge's time at which its attempt began. A gateway that had never heard from the judge gave 0, so its hits were spread over the volunteer's whole life.

**Fix.** No hop is counted before the first batch of its gateway's incarnation. The judge remembers that moment, and places a hit no earlier. That needs nothing from the gateway's disk or clock.

**Test.** `hits_convict_as_soon_if_their_gateway_started_in_an_outage_and_never_knew_the_judge_s_time`, of the judge alone. The two tests that first showed it, with the real dispatcher too, are in `crates/dispatch/tests/gateway/outage.rs`.

**Cost.** Eight bytes in the snapshot for each start of a gateway.

**Checked independently.** By reading only. No fault was found.
