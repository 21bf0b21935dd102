# Later volunteers and rechecks through lost disks and restores

## The problem

A receipt holds an answer's first route. Whoever takes over half way is known only by a record, and a verdict on such a volunteer taints the answer only if the ledger has that.
[The record](promise-record.md) found answers that read `unverified` where `tainted` was due (seeds 5006, 5008 and 5017), and a stop that was never published after a restore (5008). The causes are from reading the code.

| cause | fix |
| --- | --- |
| A move was only on its own gateway's disk until its commit. | It goes to two carriers once the leader has not answered for 250 ms. |
| A restore lost the moves since the backup. | In each new epoch a gateway commits those that its index has from other epochs. |
| A taint went to two carriers, who need not be gateways. Another gateway could be asked before it was committed. | Once the leader is late, it goes to every gateway. A look-up commits what its gateway holds first. |
| A backup had a recheck but not its outcome. Its run lived on, so nobody took it over. | A restore frees every recheck for any gateway. |

## Why moves are not simply treated as taints

That would be one rule. It was turned down by calculation, and not measured. A mass failure makes up to 50 records of moves a second at each gateway. Each copy costs the ledger a further entry, so copying at once would triple those, although a healthy ledger is as quick as a carrier.
Keeping them would mean up to 180,000 records for each hour of the window, all of which go again at each start and ahead of new hits. The index has them already. The price is that it is read through once at each start.

## What is left

Both have a test that is expected to fail, in `crates/trust/tests/labels/looking_up.rs`.

- A move is lost if its gateway's disk goes before anybody else has heard of it, or together with a restore or the theft of its key. The answer stays `unverified`. Holding tokens back until a move is copied would stop inference in an outage, and a stream's receipt is given out before it moves.
- A gateway that has not heard of an uncommitted taint shows the ledger's label.

The simulation covers the copies, and `tests/test_later_volunteers.py` the copies and the index on real processes. The freed recheck is tested only on the ledger's state, with no process.

That Python test failed once, and no log was kept. It then passed 120 times of 120, up to twelve at once on four cores, so the cause is not known.
One guess: in 2 of the 90 runs that counted them, the gateway made two records of moves, and the test kills it as soon as either is copied.
