# Bug 2255: many streams that end at once stall the others

**Found by** runs of the whole load, on [the code that CI refused](../the-second-refusal.md). **One cause is fixed, and no run at that size has been repeated.**

**How it showed.** While all users hung up within 20 s, other streams' gaps reached 20 to 30 s, and the gateway was mostly idle.

**Cause.** Each hang-up went twice through all users who had hung up in the last ten minutes, under the lock that paces every token. That loop alone takes 0.06 s for 1,000 users, 0.6 s for 4,000 and 7.6 s for a cell's 14,000.

**Fix.** They are swept once in ten minutes. Nothing else changes, since a reader looks at an entry's age.

**What is left.** Once parked turns fill their memory, each answer that ends also goes through all users who have one. That was read and not measured.
A gateway that is given a dead one's whole load still refuses what it has no room for. A balancer that chooses among the living avoids that.

**Test.** `each_user_is_kept_for_its_time_…` in `crates/gateway/src/pace/choosers.rs`.

**Cost.** An entry of 24 bytes stays for up to 20 minutes, and not 10.
