# The floor in a crowd: a stream counts only while it would be written

## The problem

In [the run of 4,000 volunteers](the-whole-load.md) the 16 busiest users heard nothing for 30 s, and a token's floor was 0.24 to 0.86 s, on routes that take 0.45. The auditors were mostly idle.
Two rules for crowds had already been added, and [one let floods add up, and the other gave a slow auditor too little time](checking-the-floor-at-scale.md).

`gateway/src/reference/crowds.rs` reproduces the silence in virtual time. It runs the real floors for one gateway's share of `whole-load.toml` (150 requests a second) and of `whole-load-chat.toml` (37.5), for 150 s.
Users and lengths are the scenarios', the costs are those that an auditor logged for the tiny model, and a route takes 0.45 s. It has no later turns, refusals or displaced answers, and the gateway takes no time.

## The causes

1. **A prompt's trips to the auditor counted as the auditor's work.** A trip of 17 ms stood beside 1 ms of arithmetic, and was multiplied by the slack, the crowd, and the user's own crowd. A slower clock keeps more prompts waiting, which slows it again.
   That is how a gateway's own queue, which lengthens the trip, came to half a minute.
2. **Every open stream counted as an answer that might be being written.** But an answer is written ahead, in a second or so, and its stream then lasts for 90. The pace allowed for 300 displaced answers where there were a handful.
3. **A tiny model's probe took 0.7 ms,** so one hold-up read as an auditor that is eight times slower in all its work.

A wrong guess came first: that the busiest user had filled its part of the reference's room, where each answer books at least 2,048 rows. It cannot, since a seat is given up when its answer has been written.

## What was built

| choice | other options | why |
| --- | --- | --- |
| A prompt's trips are a plain delay, in the margin. | Count more prompts at once, as for tokens. Leave the gateway's queue out of the trip. | Prompts differ a hundredfold in size, so no one number fits. And displaced answers really wait in that queue. |
| A stream *rests* once its floor is 96 tokens ahead of it, until 32 are left. Its clock stands still meanwhile, and it slows nobody. | Stop counting when the floor reaches `max_tokens`. | That would serve the scenario, which names each answer's length, and no user who leaves it out. |
| Resting is decided as each token is picked. | A timer for each stream. | A stream that stalls stays counted, which is safe. A resting one takes no shared lock. |
| The displaced answer is still written to its end, with deadlines that lie ever further off. | The writer rests too. | An auditor's death would strand every open canary, and not just the newest. |
| The allowance for crowds and `batch_slowness` are deleted. | Cap all floods together. | Nothing needs them now. |
| A probe is 4 ms of work. Its first eight steps still set the margin. | The median step. A probe of many rows for prompts. | A median hides a machine that is often preempted. 48 rows are 80 ms on the 1.7B, which every first token would have to allow for. |
| Tokens are counted in units of a usual token, whose time the clock follows. A waiting prompt follows the costs down. | Wait for good timings before serving. | A restarted auditor has first timings too. |
| Gateways that outnumber auditors multiply their other sessions by that ratio. | Divide the auditor among them. Have the auditor add up their sessions. | The first slows a lone user. The second is exact, but comes a roll call late in a burst. |

None of the other options was built. Resting lets a slow route raise its own later floor, and never lower it. When a stream rests depends on its route, and not on its coin.

## What it gained

`cargo test --release -p hearthmesh-gateway --lib survey -- --ignored --nocapture` prints these. Each cell is the worst first token in seconds: of the 16 busiest users, and of the rest. The route alone takes 0.45.

| load | trip, ms | probes, times their best | before | after |
| --- | --- | --- | --- | --- |
| whole | 2 | 1 | 0.45, 0.45 | 0.45, 0.45 |
| whole | 2 | 8 | 1.23, 0.76 | 0.75, 0.66 |
| whole | 17 | 8 | **39.0,** 5.8 | **1.05,** 0.95 |
| chat | 2 | 1 | 1.9, 1.2 | 1.7, 1.2 |
| chat, with 16 floods | 2 | 3 | 6.1, 2.6 | 5.0, 2.4 |
| chat | 2 | 8 | 39.6, 13.2 | **30.5,** 11.5 |
| chat | 17 | 8 | 148, 46 | **32.6,** 13.3 |

Before, the busiest user's streams in the second row took 1.49 times their route's time. Now no stream in any row is slower than its route, with or without `max_tokens`.
The two paces share nothing, so first tokens owe their gain to the trips, and streams to resting.

**Chat still starves if an auditor stays eight times slow.** The longer probe is meant to make that reading rare. On four full cores here it read 1.6 at the median and 3.4 at p90, against 2.0 and 3.1 for its first eight steps, over 483 probes. So that gain is not shown.

On separate machines, before the longer probe, one gateway at 152 requests a second had floors of 0.01 to 0.06 s a token, and one cell of chat had first tokens of 1.9 s at p99.
**Once that gateway's cores were full, its busiest user still fell silent, in mid-stream.** By the logged costs that user's floor was at most 0.5 s, so the cause is elsewhere.

## Floods

A flood again weighs half of what an auditor does at once, however large the crowd. With 4,000 other users counted, 16 floods slow them under 1.12 times, which a test now holds.
But streams that rest are not counted, so among slow routes the floor is near that of an idle pool, and 16 floods raise *that* about eightfold, by calculation. It is no higher than if nobody rested.
At the whole load, 16 floods slowed no stream, with probes at up to three times their best.

## The rest of what the check had found

- **A user's clock was stale** until one of its sessions began or ended. Every roll call now sets all clocks.
- **A stream that began on a slow first timing crawled to its end** (seed 5015), and an auditor that was paused as it timed itself held two first tokens for 28 s and more (seed 6009). Both causes come from reading. Each has a test in virtual time, and an auditor now times itself at least twice.
- **Replays** still wait for neither per-user check, or a mass failure would pause the busiest users' streams. Memory is booked and checked when an attempt ends, so a replay never could pass that limit.
  The limit on long audits it could pass, and now a replay of a user who has reached it is marked like any other attempt. That has no test of its own yet.

## Promise 5

One run of `short-turns.toml`, cut to 120 s, on four cores beside a compiler, before prompts followed the costs down: at most 0.510 (0.497 to 0.523) on 2,708 canaries, which is too few to decide. 43 of 3,230 were late. The full drills were run independently.

[How low the floor of a lone session may be](the-floor-of-a-lone-session.md) is its own entry.
