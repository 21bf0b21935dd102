# K18: a verdict's count of hops could be too small

**Who found it.** The author of the proof, which named the gap.

**How it showed.** In the judge alone. A gateway crashed 200 times between two hits, and each crash may have taken 1,000 untold hops with it. Three hits convicted, as if they stood among 3,000 hops and not 600,000.

**Cause.** The test allowed 100 hops for all that gateways had not reported, had lost in a crash, or had told a ledger that was then restored.

**Fix.** A run is taken to be 65 times as long as its count, but at most 2²⁰ hops longer. With over 32 gateway processes in it, it is always 2²⁰ longer. [The proof](../../crates/judge/docs/statistics.md#untold-hops) now covers several gateways, crashes and restores. Promise 2 still needs 19 hits, so the draw is as it was.

**What no rule can mend.** A process that starts in an outage, serves any number of hops and loses its disk leaves the same log as one that never ran. So some limit has to be assumed, and A8 states it.

**Test.** `hops_that_crashed_gateways_never_told_of_make_no_verdict_too_early` in `crates/judge/tests/judge/hits.rs`. It also runs the old rule, which old logs keep.

**Cost.** On a language model a verdict often takes one more hit, and up to three more in a pool with over 32 gateways. The cheater is in quarantine meanwhile.
