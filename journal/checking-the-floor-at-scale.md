# Checking the floor after the changes for scale

[The floor was lowered for crowds](the-whole-load.md), gateways took all their cores, volunteers [sign batches](signing-batches.md), and [replays go first while broken attempts are set aside](mass-failure.md).
So promise 5 was checked independently. **Both drills kept it, but far more canaries were late than before, and the crowds for which the floor changed were not drilled.**

[What became of these findings](the-floor-in-a-crowd.md).

## The method

Two drills of `scenarios/canaries/`, fixed beforehand: once each, unchanged, side by side on six cores each, with `HEARTHMESH_CANARY_SHARE=0.3`. Each had 400 s and 35,850 requests on the tiny model.
Other work shared the machine, whose load was 39 to 150 on 32 cores. The changes were read meanwhile.

## The drills

These are the scores that decide, with 95% intervals. The promise allows 0.52. In so small a pool a tenth is one volunteer.

| | `short-turns`, coarse volunteers | `short-auditors`, in `exact` |
| --- | --- | --- |
| canaries scored | 8,678 | 8,825 |
| one volunteer | 0.503 (0.495 to 0.510) | 0.508 (0.500 to 0.515) |
| the same, by the older features | 0.503 (0.496 to 0.510) | 0.510 (0.502 to 0.517) |
| the first stage | 0.503 (0.496 to 0.510) | 0.501 (0.493 to 0.508) |
| the same, by the older features | 0.499 (0.492 to 0.506) | 0.509 (0.501 to 0.516) |
| **late canaries** | **239 of 10,589, or 2.3%** | **206 of 10,937, or 1.9%** |
| late in [the published runs](auditors-compute-displaced-answers.md) | 9 | 37 |
| first token, p50 and p99, ms | 101, 1,586 | 100, 301 |

No other check failed. Every request was answered, none wrongly, no canary was replayed, and nobody was flagged. With auditors failing, 566 answers were `unverified`. With content, which is not promised, the score is 0.999.

Two intervals of `short-auditors` leave out 0.5, which hints at a faint leak within the promise. Intervals are too narrow where attempts share a conversation or a prompt.

**Why more were late is not known.** The published runs met a load of 25 to 105, and the old programs were not run beside these, so load and change cannot be told apart.
The share of late canaries bounds what they add to the AUC, and 2.3% is more than the 0.02 that is allowed. So in `short-turns` the promise rests on the classifier alone.

## What reading found

No new path leads from the coin to a time, a size or a ticket, but for late canaries.

- The floor's new inputs are the numbers of users, gateways and auditors, the trip, and probes.
- `is_replay` says only that a token has been released, in either kind of session. Volunteers make their own batches.
- Setting aside never asks for the coin. An attempt that ends ahead of its request is audited alike in both kinds.

There are two new ways to be late. Neither was measured.

1. In a crowd, `batch_slowness` takes a slow probe for one hold-up in each batch. An auditor that is slow in all its work gets too little time.
2. A user's clock is set only when one of its own sessions begins or ends. If the crowd leaves meanwhile, it runs faster than its displaced answers are now allowed.

## What one user can cost the others

The limit of 1.5 times stands, but more of it is used, and several users add up. This is calculated from a separate copy of the pace's formulas, with 2% of canaries, two answers at once, and 2,048 streams in each flood.

| times slower, for 4,000 other users | 1 flood | 4 | 16 |
| --- | --- | --- | --- |
| before | 1.00 | 1.03 | 1.11 |
| now | 1.27 | 2.07 | 5.16 |

One flood never passed 1.5, over 1 to 15,000 users and shares of 0.5% to 30%. That leaves out what its load does to the trip and to probes.

A replay now skips the checks on its user's share of unsettled work and of memory, and a second of replays closes an uplink to new prompts. No way was seen for a user alone to cause replays. One with a volunteer's help could, which was not tried.

## Not covered

- **Crowds.** A gateway had at most 70 users at once, and the new allowance needs over 100. Links had no delay, and whether the new rules for trips and slow probes ever applied was not recorded. The entry on the whole load gives no AUC and no count of late canaries.
- **Replays.** No volunteer was made to fail and gateways counted no replay, so their priority and setting aside were only read.
- The classifier sees neither `is_replay` nor a hop's place in a signed batch.
- Slow uplinks, long answers, drafts, a real model, a GPU, and the usual 2% of canaries.
