# The pool's prefix

Agents send one long system prompt and many short turns, each to any gateway. `scenarios/agents.toml` has a prefix of 2,000 tokens, ten turns of 100 and 100,
a 70B's rows on home lines, a kill and a cheater. A pool that lost no cache would reuse 96.6% of prompt tokens, so 95% allows about one turn in twenty to move.

Each figure is one run on three cores of a busy machine. In the first two the cores were full, which flatters neither.

| | reused | median first token, and lines alone | failed | least and most served in a stage |
| --- | --- | --- | --- | --- |
| before | 82.8% | 5.2 s, 0.49 | 54 of 452 | 14 and 333 |
| with 1 to 3 below | 93.9% | 3.6 s, 0.43 | 21 of 452 | 72 and 185 |
| with 4, and the new floor; four stages and two thirds of the rate | 95.7% | 0.58 s, 0.37 | 0 of 211 | 23 and 80, of which the least was killed |
| with all, and the scheduler; the scenario as committed | 93.7% | 0.75 s, 0.43 | 1 of 452 | |

## What was wrong

1. **Routes were chosen as if the prefix had to be sent** (3013). 2,100 rows take a slow uplink over 1.5 s, so it gave every turn away. The quick ones filled, conversations left them for being busy,
   and each move cost a replay. The router now counts from the prefix's end.
2. **Only a request's first attempt began with the prefix** (3014). Now each does. A denial costs one more try on the same route, after a lesson, and then the whole prompt, so nobody sheds a new request by denying.
3. **Teaching was late.** Only the chat's form was made ready at the start, spares were left out, and one slow lesson held up the next round for up to five minutes. A request now waits up to 4 s for auditors or for a lesson.
   Routing round whoever lacks the prefix was rejected, since that is a way to shed work.
4. **A moved turn had the floor of its whole conversation.** We had blamed routing for the slow first tokens. But after 1 to 3, a turn at the same gateway took 1.1 s and one at another 5.9 s, on the same
   volunteers' caches, and the longest hung. Auditors kept a displaced conversation for one gateway alone, so every moved turn had to wait as if it were computed anew. Afterwards both took 0.55 to 0.57 s.

## Moving a displaced conversation

The gateway that takes a turn forks the giver's caches at the auditor, as it would a prefix's. It names them by a random secret: with numbers alone, a stolen gateway's key could go on from any other's conversation.
Letting two gateways own one cache was the other way, and needs a handover in roll calls that can cross.

Whatever lowers or raises the floor has to be the same for a real turn. So the giver says which auditors it *might* have used, and the floor is low only if the taker's allows for the trip to all of them.
The lower floor lapses after 10 s unused, counts only whole pages, and does not survive a second move. Between regions the floor is still the whole conversation's.

A turn whose caches could not move used to stay behind, and its conversation got a new coin (the rest of 2500). It now moves without them.

## What is left

- Conversations keep their routes, so a volunteer that returns gets only new ones. In the last run it had 44% of an even share, over the whole run and its own 20 s away.
- Much is audited: 708 of 880 hops in the last run, with the verdict's look-back. That was not traced.
- **Promise 5 is in doubt with long conversations.** A drill of 150 s had 8 requests a second, six turns each, three gateways and 30% of canaries. It scored an AUC of 0.594, which was ruled broken, and 0.536 in a second run.
  Before caches moved it scored 0.552, and with one gateway 0.552 too. Each margin is 0.05 to 0.06, and only 2 or 3 of about 400 canaries were late. So the moves are not shown to be the cause, and none was found.
  The turns of some 200 conversations share their labels, which the margin does not allow for. A far longer run on idle cores has to decide.
