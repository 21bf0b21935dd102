# K49, K50 and 2255: a large pool does not carry its whole load (open)

**Found by** [the runs of the whole load](../the-whole-load.md#the-bottlenecks-in-the-order-found), on separate machines.

**How it shows.** 4,000 volunteers carried 135,000 of 240,000 tokens a second (K49). The busiest users heard nothing for over 30 s (K50). Many streams that end at once stall the others, and a gateway that gets a dead one's whole load refuses requests (2255).

**Causes.** A gateway's threads block on the core's lock, the head's and the allocator's. After a mass failure routes stay scattered.

**Fix.** [K53's](bug-k53-short-prompts-wait-over-30-s.md), and then the scheduler, regions and convoys. [Later runs](../where-the-time-goes.md) came nearer, and still missed.

**Test.** `scenarios/whole-load.toml` needs separate machines, so the suite has none.
