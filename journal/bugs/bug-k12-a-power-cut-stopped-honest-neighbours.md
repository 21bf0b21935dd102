# K12 and K13: honest neighbours that lost their hops were stopped

**Who found it.** Records of clients' requests under faults.

**How it showed.** Coarse neighbours lost power together. The answers under way turned `tainted`, their past `unverified`, and both were published as `stopped`. In a small pool such terms put 21% of honest hops in quarantine.

**Cause.** A tensor that both holders have lost looked like one that both withhold.

**Fix.** The two can be told apart after all. An honest hop follows from its input and the seed of its dither, and the auditor has the seed. So in a recheck it sends the input back, and the volunteer computes the hop again, from the first lost one on.
The result counts only with the hash that was signed, so a cheater shows a hit or still withholds. A lost hop behind a volunteer that is away waits for that one. The stand-in's dither now follows from its seed too.

**Tests.** `test_neighbours_that_lose_power_compute_their_hops_again_and_lose_nothing` in `tests/test_power_cuts.py`, and `test_a_check_taints_nothing_after_the_last_stage_has_lost_its_disk` in `tests/test_silence.py`. The older tests of lost hops keep their demands, with volunteers that return in another class.

**Cost.** A pair that withholds can drag its recheck out for ten minutes by seeming to compute, as it could by dripping bytes. It is in quarantine meanwhile.

**What is left.** A pair is in quarantine from its silence until the recheck passes. It is still stopped if it cannot repeat its bits:

- It returns with another class or kernel, or its kernel's bits depend on the batch, as a GPU's may ([2643](bug-2643-the-built-in-engine-could-not-repeat-a-batched-hop.md)).
- Its backend had failed on a step, which the reference then replaced ([2648](bug-2648-a-later-turn-could-not-be-computed-again.md)).
- The gateway has restarted too, and the first input was too long for the log.
- One before it has lost its hop too, and stays away for ten minutes ([2644](bug-2642-one-absent-or-stalling-volunteer-decided-a-recheck.md)).

A cheater that altered its hop, and pleads any of these, leaves the same record, and promise 2 demands its stop.

## With the gateway

**How it showed.** A pair that included the first stage lost power, and its gateway restarted before it was back. The pair was stopped, and since the fix of K7 the answer was tainted too.

**Cause.** Only the gateway's memory had the first input, from which the lost hops follow.

**Fix.** The log keeps that input with the recheck: the tokens, or the stand-in's rows, sealed with the gateways' secret. An unconverted model's inputs now remember their tokens too, so wrong guesses no longer keep a gateway from making them again.
To excuse the pair instead would have let any cheater in the first stage outwait a restart.

**Test.** `test_they_lose_nothing_though_their_gateway_loses_power_and_its_disk_too` in `tests/test_power_cuts.py`. Three older tests demanded a stop or a doubt after a restart. They keep their demands, with volunteers that return in another class.

**Cost.** A gateway's thief can read the conversations of rechecks that wait. The log's limit for a recheck rises from 32 to 96 KiB, which is some 30,000 tokens, or 90 rows of the stand-in.

## K13

The share of 21% came of such terms. What is left of it is the list above: a pool of a few pipelines in which one pair cannot repeat its bits has more than 1% in quarantine for 2,000 requests, as promise 2 demands for that record.

## Since version 4

[Silence is no proof](../silence-is-no-proof.md). A pair that cannot repeat its bits still serves its term, which is K13. But its right answer is `unverified`, and its first stop is not published.
