# Bad news is kept for good

## The problem

Taints and later volunteers were lost in seven ways (K1, K3, K4, 2002, 2003, 2011, 2012). The simulation had passed over them, since its invariants excused expiry, stolen keys and `unverified`.
With those excuses gone, and before any fix, 275 of 300 schedules failed. Each counts under the first invariant that it broke.

| invariant | schedules |
| --- | --- |
| `lost_copies_are_replaced` (new) | 195 |
| `flags_taint` | 56 |
| `bad_news_is_copied` | 12 |
| `taints_stay` | 10 |
| `saved_taints_are_shown` | 2 |

Two mistakes were behind all. A delivery was remembered and never compared with the receiver's state. And a forgotten row was read as a clean one.

## The choices

The other ways were weighed on paper, unless they say otherwise.

| choice | the other way | why |
| --- | --- | --- |
| The leader refuses what its state does not show. | Send again at each edition, and refuse unknown keys. e2203554 ran that. | It needed three rules, each found by a failing seed. A comparison needs one, and keeps copies out of the log. |
| Moves are copied at once and kept, as taints are. | Copy them only when the ledger is late, and remind a restored ledger from the index, as e2203554 did. | The index is on one disk. The fear was a log entry for each copy, which the comparison removes. |
| A carrier signs refused bad news as its own. | Only once a ledger has confirmed it. | That loses the moves of a gateway that loses disk and key in one outage. A look-up at a carrying gateway already signed such news. So seed 36291, which e2203554 put down to its check, was a real loss. |
| Nodes that share records ask for each other's starts. | Clear the marks at each new link. | An idle link to a wiped node is never dialled again. |
| A carrier leaves the copies to the gateway that gave the record, while that start of it answers. | Every holder keeps two copies. | Megabytes of proof would spread to every node. |
| Expired routes are kept up to a bound. | Turn flagged moves into taints at expiry, and drop the rest. | A verdict after the window would miss them. Keeping all would let one user add to the ledger for ever. |
| `Ended` outlasts expiry, and is taken back when a route is given up. | A further set of forgotten routes. | Numbers that have ended are long ranges, which cost next to nothing. It also covers answers that the ledger never heard of. |

## A trap

With `Ended` kept and `Doubted` dropped, a row that expires before its receipt's time would read `audited`. That happens to receipts of format 1 if the window is lengthened. So the table reads such a row as doubted.

The same trap was missed in the gateway's book, and seed 9688 found it. A row expired there before its commit, and its end then reached the ledger with no doubt. The book now lets no row expire that the ledger has yet to hear of.

## What is left

Beyond 131,072 later volunteers of expired answers, the oldest routes are given up. Those through a flagged volunteer stay `tainted`, and the others read `unverified`, also after a later verdict.
What expired under format 2 is gone, and still reads `expired`.
