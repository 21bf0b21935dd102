# Losing a fifth of the pool

**The goal.** A region loses its power under load, with a gateway, an auditor and the ledger's leader in it. At most 0.1% of requests fail, at most 1% are unverified, and no stream at a living
gateway pauses for over 5 s. At a 70B's width the replays alone take longer than that, and pauses should stay within 1.5 times what the uplinks need.

Regions cut across pipelines, so nearly every open stream loses a volunteer. All drills here had 40 volunteers, five of each trusted role and the users on four cores of a busy, shared machine, with canaries on.

## As it was

| | requests | failed | unverified | longest pause |
| --- | --- | --- | --- | --- |
| `lost-region.toml`, cut to 80 s, real processes | 307 | 0 | 37, with 76 streams open | 1.8 s |
| the same for 300 s, simulated with 10 pipelines, 24 requests a second and 200 tokens; three seeds | 7,137 | 84, 87, 101 | 280, 286, 295 | |
| simulated with 50 pipelines and 120 requests a second | 36,114 | 415 | 1,522 | |
| a 70B's width, 0.9 requests a second, real processes | 95 | 32 | 1 | 30 s, where clients give up |

## The causes, in the order found

1. **Lost attempts ended during the election.** Silence is noticed after about 1.3 s, just when the lease has run out. An attempt that ends without a lease is unverified, and so is its whole answer, even one that goes on for another minute.
   Such an attempt is now set aside until there is a lease.
2. **So did answers that were just complete.** Their last token now waits for the election, until 3.5 s after the leader was last heard. Only requests from before the loss wait, so a real outage shows as soon as it did.
   With both, none of the 7,137 is handed over unverified.
3. **Every lost attempt was audited.** One that ends ahead of its request must be, or a cheater could spread its draws out by hanging up. So the auditors got five times their work, just after losing one of their own.
   But an attempt that ends *with* its request is in its right place, and an audit in `exact` needs no volunteer. Such attempts now wait for that. Hops recomputed in the whole simulated run fell from 16,900–17,900 to 13,700–14,300.
4. **Replays waited for room that lost attempts held,** and for settlement. Neither holds up a stream in mid-answer now. This was found by reading, and not measured by itself.
5. **The simulator's volunteers claimed no KV caches,** so a gateway gave each only 30 sessions, and the dead gateway's users did not fit. Real ones claim up to 1,024. We had put the failures down to the cause above, but 85 to 93 remained after that fix.
   They were the simulator's own, and went when it claimed the same.
6. **A replay could go through a dead volunteer** that had had no work from this gateway. The first silence now has all of them pinged, at most every 5 s. Found by reading too.
7. **The lab's users never left a dead gateway** at a 70B's width, since they allowed a prompt more silence than their own patience. They now ask for `/healthz`, as a balancer would.
8. **A replay stayed on whatever uplink was left when it began.** An independent record had a stream silent for 51 s: for 2 s its stage had only a volunteer of 50 kbit/s. A chunk is given the time that its uplink is known to need, so none was late.
   A prompt now begins again elsewhere if that would be twice as quick, and 3 s quicker still. The cause was read from the record's times; the fix has a test in virtual time.

## The replays at a 70B's width

A row takes about 9.1 kB on a line. A replay sends a stream's rows through every stage, so the roofline is all moved streams' rows over what the narrowest stage's surviving uplinks carry.
A drill reports it as `replay_roofline_ms`. It leaves out the 1.3 s to notice the loss, and one trip.

| | roofline, s | longest pause, s | ratio |
| --- | --- | --- | --- |
| after causes 1 to 4 and 6, with replays dealt by uplinks alone; 0.9 requests a second | 12.0 | 28.8, and 16 of 95 requests lost | 2.4 |
| new prompts wait at a gateway behind its replays; `lost-region-wide.toml` from here on | 11.6 | 19.8 | 1.71 |
| volunteers send replays first; three runs, each losing whichever region led, and the last after cause 8 | 8.6, 12.0, 9.6 | 13.2, 16.7, 13.9 | **1.53,** 1.40, 1.46 |

The first line's load is more than four fifths of that pool can make up within a client's 30 s, in whatever order. The scenario has 0.55 requests a second and longer answers, which keeps as many streams open. So the first two lines are not a clean comparison.

- A retry used to avoid its whole failed route, which outweighed any difference in uplinks. When it is plain who is gone, it now avoids nobody else.
- Holding prompts back at the gateway was not enough. A gateway knows only its own replays, and an uplink favours flows that have sent little. So the first gateway to finish slowed the others' longest replays to some 110 rows a second.
  A ticket now says that it is a replay's, and its chunks get eight times a new prompt's share.
- **The cost falls on prompts.** The dead gateway's users had their first token again 21 to 28 s after the loss, and one prompt that was under way waited 30 s.

**Not built: replaying only what the lost stages need.** A route loses 1.6 of its 8 volunteers here, so that would send about a fifth of the bytes, and it is the only way to beat this roofline. But a volunteer in `exact` keeps no output, so the stage before
would have to compute it again. And an attempt would have stages at different rows, which tickets, signed hops and audits do not allow for.

## As it is

`lost-region.toml` on real processes, once: all 1,190 requests were answered, and none was wrong. None was handed over unverified, and one turned so later. The 63 open streams paused for 1.8 s at most, and the crowd's return caused no longer gap.
Nobody was tainted, flagged or in quarantine.

Simulated as above, on three seeds: all 7,137 requests are answered, none is handed over unverified, the longest pause is 2.7 s, and no honest hop is in quarantine.

## What is left

- Answers that had been handed over but had not settled when the leader went still turn `unverified`: about a second's worth.
- The canary of an answer that a dead auditor was computing ends, and that user's rest is a new request on volunteers, without a replay's priority.
- **A large, busy pool does not get its speed back.** On [separate machines](the-whole-load.md), with 86,000 streams, the loss of 800 volunteers took 115,000 tokens a second to 24,000 for 10 s. It stayed near 62,000 after they were back.
  Each replay picks its own stand-ins, so a volunteer had 48 links where it had had 6, and its batches fell to about one step. A small pool cannot show that.
  Pipelines are now [mended once for all their streams](mending-pipelines.md).
