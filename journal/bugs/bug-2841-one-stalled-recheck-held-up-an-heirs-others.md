# Bug 2841: one stalled recheck held up all that a gateway had inherited

**Found by** a reading of the fix of 2645.

**How it showed.** Two pairs were in a term for silence when their gateway restarted. One holder of the first pair stayed silent. The second pair came back with its hops, and stayed in quarantine for 17 s, until that other recheck ended. A volunteer that seems to compute can make that ten minutes, after which the second pair's past answers are doubted.

**Cause.** The heir waited for a whole page of rechecks before it asked the leader for more.

**Fix.** Each runs by itself. Up to 64 are under way, and 16 for any one holder. The second pair is now cleared in 1.5 s.

**Test.** `a_pair_that_stalls_in_many_inherited_rechecks_…` in `crates/dispatch/tests/gateway/power_cuts.rs` holds the limits. The times above are of two runs each on real processes, which no test repeats.

**Cost.** An heir may hold the inputs of 64 rechecks at once, where it held 16.

**What is left.** Four holders that stall in 16 each still take all the room.
