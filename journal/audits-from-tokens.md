# Audits from tokens

## The problem

A route in `exact` had a short cut: a whole, clean audit compared hashes. Everything else fetched tensors: a mismatch, a quarantine, a look-back. So volunteers stored both tensors of every hop, 131 KB for a token of the 1.7B.
A cheater was asked to open before its hit was saved. Each later turn was audited from its first row. And once clean audits asked nobody, any opening told a volunteer that a case was open.

## Decisions

**Every audit of such a route starts from the tokens,** even that of one late hop. The plan was to keep fetching inputs for the look-back, which computes one stage and not 4.5 on average. We pay that, because a look-back that asks nobody
cannot be noticed, withheld from, or lost in a power cut. A case is rare, and ends at its third hit or so. The cost was not timed. It also falls on pools in `f32`.

**The audit stops at the first hit, and a sequel does the rest.** The sequel is an ordinary order that waits in the dispatcher's queue until all gateways have acted on the hit. Waiting in the gateway's shell was the first idea, but the simulator would not have had it.
It asks every stage from the hit to its last hop. Asking only the wanted hop and its neighbour would frame that neighbour, who no longer has an output to show.

**Volunteers store inputs, and the first stage nothing.** By arithmetic that is 15 KB for a token of the 1.7B; the tiny model's second stage stored 137 bytes for a row of 128 values.
A later turn signs for the old rows again, cut anywhere, so it needs the output. That is held with the session. Hash states at page ends would be smaller, but turns could then be cut only there.
`--memory-mib` counts those rows; `--cache-mib` does not. Inputs are still kept for 512 hops, which the look-back after a stop counts on.

**The second trusted node is the auditor that has the job.** It holds the tokens anyway. Putting them in reports to the leader would send users' words to the verifiers. Before, an heir gave auditors 1 s to vouch if requests waited,
which a real audit exceeds, and then had every hop of the route drawn for 2,150 requests. Now it takes the job and sees it through. This has tests of the dispatcher and of the auditor, and none of its own on a whole pool.

**The cache only clears.** A mismatch is computed again from the first row, so no evidence rests on it. Keys are hashes of pages of input, which also serves an auditor of later stages. They include the user beyond a declared prefix, since anybody can time a full check.
A cached audit is left out of the forecasts of long audits, which go by the quickest seen.

## Wrong guesses

- **That the old rule for a silent pair would do.** On real processes a second cheater that withheld right behind the first was sometimes never published as stopped. The first had been flagged and had left, and its absence excused the pair. It holds no output, so it now excuses nobody.
- **That audits are the cost.** At the usual draw they are about 0.17 of serving alone. In a small pool the unbatched work beside them can cost more.

## Every run

The method is in [capacity.md](../docs/capacity.md). All are on four cores of a machine with a load of 17 to 95, once each. The old program was not measured. Times are seconds of processor time.

| model | turns | requests | canaries | gateway | auditor | verifiers | alone | share | at the usual draw |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1.7B, early | 1 | 32 | 1 | 205 | 194 | 5 | 484 | 0.84 | 0.60 |
| 135M, early | 2.5 | 22 | 0 | 17 | 17 | 1 | 52 | 0.68 | 0.59 |
| 1.7B | 1 | 49 | 0 | 22 | 141 | 3 | 491 | 0.34 | 0.23 |
| 1.7B | 2.1 | 63 | 0 | 28 | 291 | 4 | 486 | 0.67 | 0.32 |
| 1.7B, one stream, `--canary-share 0.5` | 1 | 3 | 3 | 5 | 82 | 1 | 25 | | |

In the early runs the gateway still computed displaced answers, volunteers did not yet keep batches together, and every answer ran to its end, the last ones alone. Three trials of the script, with one to three requests, are left out.

Three runs of the 1.7B on 32 quiet cores, with 64 conversations at a time, gave no figure: each passed its limit of 450 s, at 10 to 13 busy cores, and printed nothing. We do not know why. The script then waited for every answer, and asked again after each refusal.
It now hangs up at a set time, and has not run on 32 cores since.

## Left

1. **Too many audits of later turns:** 43 of 63. The cause is not confirmed. A session over four times the median is always audited until an audit of its size has been timed. A new gateway's median starts at the first session to end, which is short,
   and cached audits are not timed. Timing them by the rows that they computed is the first thing to try. Then measure a pool with real batches, three times over.
2. **Displaced answers in a small pool.** One row reads all the weights, with every thread waiting for memory. Fewer threads for such a batch, or audits held back to ride along with it, should help. Neither was tried.
3. **Rewinds.** Each run of rows between two is a step of its own, so the audit of an answer with wrong guesses is not one prefill.
4. An heir reports a hit that it finds only as an erased draw.
5. The simulator has audits from tokens and sequels. It has no cache and no takeover, and its volunteers still show outputs.

## Why 43 of 63 later turns were audited

A session is always audited if it is four times as long as those of half of the other users. A user's usual length began at its first session and moved by 2% with each. So in chat it stayed at the first turn, which is the shortest.

A model of that rule on 8,000 conversations with the trace's sizes gave 0.655, where 0.67 was measured. These are audited rows for each new row, so they leave out the gateway.

| a user's length is | always audited, at 2.5 turns | cost | with single turns |
| --- | --- | --- | --- |
| about its first session | 22% | 0.655 | 0.29 |
| **its latest session** | 5.5% | 0.494 | 0.29 |
| that, and the gateway's usual length is its upper quartile | 5.2% | 0.488 | 0.289 |

The second was built. The figures are calculated, and no pool has been timed since. The draw alone costs about 0.42 here, so the goal of 0.45 leaves little room.
Asking that a session be long for three quarters of the other users would remove most of the rest. It was not taken, since a quarter of the users could then hold up the others.

## A second measurement

Three things were changed first. None was timed apart.

- **A gateway's usual length** begins as the true median of its first 32 sessions. It began at the first to end, and took about a hundred to catch up.
- **An auditor's KV caches may take an eighth of its spare memory,** on a processor. The cache of prefixes held four contexts, which is about 30 conversations.
- **The script hung up on every stream at its end, and such an answer is always audited.** That was up to 12 of the 49 and 63 requests above, so we were probably wrong to think of luck. Users now stop asking first, and hang up `--patience` seconds later.

Then two pools ran side by side, on 16 virtual cores each of an otherwise idle machine, with default settings and `--streams 40 --seconds 351 --patience 130`. Volunteers had `--cache-mib 2048`. One run each.

| `--turns` | conversations | requests | hung up on | canaries | audits | gateway | auditor | verifiers | alone | share | at the usual draw |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 83 | 83 | 19 | 0 | 23 | 73 | 1,241 | 8 | 3,219 | **0.41** | 0.28 |
| 2.5 | 63 | 95 | 1 | 5 | 39 | 115 | 1,944 | 8 | 2,498 | **0.83** | 0.46 |

**Both goals are missed, and this is still no measure of a steady pool.** We had planned for 500 requests each. A row cost that machine 36 to 38 ms, alone too, against 8 on ours, and we do not know why.
So 19 answers were still hung up on, and conversations got through only 1.5 turns.

39 audits of 95 is far more than the draw and five canaries explain, which is 24. Sessions that count as long are the likely cause: in a pool so young, most of those that have ended are short first turns. The script does not count audits by their cause, so that is not confirmed.

**Fewer threads do not make a displaced answer cheaper.** A lone token took 90, 86 and 91 ms of processor time on 1, 2 and 4 threads, on busy cores, and a prompt's row 7 to 8. At one request in fifty that is about 0.06 of serving alone [calculated].
Its tokens would be nearly free in an audit's batch. But an audit is at one stage at a time, so it would have to go through all stages in chunks. That is not built.

## Open sessions count toward the usual length

**The cause.** The first sessions to end are the shortest, and the rule for long sessions knew only those that had ended. The model above had missed that, since its conversations ran one after another.
A new one runs the script's own conversations side by side. It gives 36 audits of 95 for the run that had 39. These are audited rows for each new row, and in brackets the share of requests that count as long [all calculated].

| rule | 40 streams, 95 requests | 16 streams, 150 requests | 5,000 requests of up to 8,192 rows | 126 single turns |
| --- | --- | --- | --- | --- |
| the draw and canaries alone | 0.31 | 0.37 | 0.41 | 0.23 |
| only sessions that have ended | 0.52 (20%) | 0.49 (7%) | 0.49 (5%) | 0.34 (7%) |
| and the prompts of open ones | 0.43 (10%) | 0.48 (5%) | 0.49 (5%) | 0.23 (0%) |
| **and their rows so far** | 0.31 (0%) | 0.45 (3%) | 0.48 (5%) | 0.23 (0%) |
| and a later turn counts only its rows since the last audit | 0.31 (0%) | 0.42 (1%) | 0.45 (1%) | 0.23 (0%) |

The bold one was built, a little more strictly: open sessions bear on the gateway's median only until 32 have ended. Each user still counts once, so nobody's own sessions make a length usual beside others'.

On the 135M, with 40 streams for 75 s and both programs side by side, the old one audited 26 of 63 requests and the new one 14 of 69. That is one pair, and six of the old one's were canaries, against none.

**The last was not built,** though only it helps a pool that has run for long. The gateway cannot know that the auditor still has the cache, and a user can push its own out. One short turn would then be a long audit that does not give way.

**A wrong guess: that an answer which is hung up on is always audited.** It is drawn like any other, as `cancelled_sessions_are_drawn_as_often_as_whole_ones_and_broken_ones_always` shows. So hang-ups explain none of the runs above.

### Measured

The 1.7B, with all nodes on four shared cores of a busy machine, and `--streams 16 --seconds 540 --patience 200`. A second run with turns was stopped for lack of time, and gave no figure. None had a failure, a hang-up or an unverified answer.

| run | requests | canaries | long | audits | gateway | auditor | verifiers | alone | share | at the usual draw |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `--turns 2.5` (2.0 served) | 143 | 1 | 4 | 35 | 56 | 410 | 10 | 1,236 | **0.38** | 0.31 |
| single turns | 48 | 3 | 0 | 11 | 41 | 277 | 14 | 922 | **0.36** | 0.40 |
| single turns, and the 135M drafts | 41 | 1 | 1 | 11 | 162 | 225 | 5 | 568 | **0.69** | 0.58 |

**The fall from 0.83 is not all the rule's.** That run had 40 streams on another machine. And here serving alone took 12.6 ms a row, and an audit 8.8, while 0.47 of all rows were audited. The last long answers of so short a run are served in small batches, which is kind to the pool.

**Single turns miss their goal in this run.** The host took a fifth to a half of the cores' time, so only 48 requests were served. Three were canaries, where one is usual, and their displaced answers ran alone.

**Drafts double the cost.** That run had `--streams 4 --seconds 300` on five cores, since a busy route gets no drafts, and `HEARTHMESH_GUESS_ABOVE_MS=0`, since links with no delay get none.
The gateway's share goes from about 0.04 to 0.28. An audited row takes 15 ms, because an audit with rewinds is still not one prefill: a wrong guess's rows write to the same page as the right ones, and no device can copy a page.
Displaced answers still run alone.

At 9baa7885, single turns on 12 busy cores gave 0.299: 126 requests, 3 canaries and 31 audits; 67, 611 and 9 s against 2,299 alone.
