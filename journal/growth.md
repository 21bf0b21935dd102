# From one gateway and auditor to eight

The goal: on separate machines, 2, 4 and 8 gateways and auditors sustain at least 80% of 2, 4 and 8 times what one of each does, up to
12,000 requests a second.

## The rule, fixed before the first run

A rate is **sustained** if, in 60 s of open-loop traffic at that rate on a new pool:

- at least 99.9% of requests are answered and marked `audited`;
- in every single second the p99, counted from when a request was due, is at most 500 ms, so no queue can be growing;
- the last audit is done within 3 s of the traffic's end;
- the drill's checks find no promise broken. Every answer is checked against the reference.

The pool grows with its trusted machines: 16 pipelines for each gateway, and one volunteer in 64 cheats on 5% of its requests. The traffic
is the default of a scenario. Each gateway and each auditor has a machine to itself, and is pinned to one core of it. A ladder of short
steps finds where to look; only a 60 s run counts.
