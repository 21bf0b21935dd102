# The shape of cells

Cells are not built. Their shape was chosen first, because it decides how a conversation's cache is [found from any gateway](moving-turns.md). All figures here are calculated.

## The problem

Every gateway may use every volunteer. So each limit on a volunteer is divided by the number of gateways, each volunteer holds a link to all of them, and the leader merges all their reports for each one that it answers.
At 64 gateways the 150 unsettled attempts are 2 for each.

## What was chosen

A **cell** is up to 16 gateways, their auditors, one settlement clock and whole pipelines of volunteers who are near each other: about 4,000 at most. The pool file lists each trusted node's cell, and the roster each pipeline's.

- **A volunteer works for one cell,** and dials only its gateways and auditors. It changes cells only when nothing through it is unsettled. Promise 2 counts for each volunteer, so the proofs hold with "all gateways" read as "those of its cell".
- **A request is served by the gateway that it came to.** Inside a cell, the parked turn moves to the request.
- **Each cell has its own address,** behind a plain balancer. Users are sent to a cell by where they are, which does not change between turns. One who turns to another cell pays one replay.
- **Only records leave a cell:** findings, verdicts, receipts' look-ups, usage and earlier responses. One ledger serves all.
- **A limit that does not divide is dealt out by the cell's clock,** as that on unsettled turns already is.

So today's pool is one cell, and what gateways tell each other of prompts grows with a cell's requests and not the pool's.

## Not chosen

| option | why not |
| --- | --- |
| Five gateways and some hundreds of volunteers | Five came from the limit on unsettled turns, which no longer needs it. With 60 pipelines, a lost tenth or a burst has few spares, and each prefix is computed in every cell. |
| One address for all cells, with requests handed to a home cell | With 10 cells, nine streams in ten would depend on two gateways and cross regions at each token. When the second dies, the first cannot finish the answer: its receipt, its draws and its released tokens are the other's. |
| No cells, with every limit dealt out by the leader | Links would still be gateways times volunteers, 2.6 million at the largest size, and the leader's work quadratic. |

Sixteen is a guess. It leaves each gateway 9 unsettled attempts for each volunteer, and nobody has measured whether that is enough in bursts. If not, the clock can deal those out too.
