# A look-up shows only what a majority has committed

## The problem

A label must never go back, whatever happens to a gateway's disk, its pin or its key. It used to be decided from those, and from copies at the other trusted nodes, the *keepers*.
So each start had to prove that it had forgotten nothing, and each look-up that the next start would not. That took a sync, a quorum of keepers and a count of retractions, with seven terms for "is sure".
Four known issues were left, and each entry proves that no further patch closes it: [5](bugs/bug-05-a-taint-lived-on-one-disk.md), [500](bugs/bug-500-checked-again-after-a-verdict.md), [560](bugs/bug-560-checked-is-lost-with-key-and-disk.md) and [603](bugs/bug-603-a-taint-is-unverified-while-its-keepers-are-away.md).
The proofs of 500 and 603 rest on one promise of our own, that a gateway which is up always gives a label. Promise 4 says the opposite: a label is never guessed.

## The options

| option | verdict |
| --- | --- |
| One more patch for each order of faults | Each earlier one had bred the next: bugs 210, 282, 384, 386, 600, 601, 920 and 921. |
| Refuse without a majority, and change nothing else | It closes 500. Not 603: a taint that two keepers took in an outage was shown, and is forgotten while they are away. Not built. |
| **Read the answer's row from the ledger at each look-up, and commit first what is known beyond it** | Chosen. The ledger had these rows already, so no stored record changes. |
| Put every answer into the ledger, so that no gateway is asked | The better end: `audited` would outlive a disk too. It needs new records, runs and leases, and is not built. |

## The rule

1. A look-up reads the new verdicts and the answer's row, both after it was asked. Look-ups that wait together share the two reads.
2. If the gateway knows more, such as a taint, a doubt, a later route or a passed check, it commits that and only then shows it. A taint that the ledger has needs nothing more.
3. Otherwise it gives 503, with a warning if it knows of a taint. It first tries for 3 s from when the ledger fell silent, so that an election costs time and no look-up.
4. A passed check is signed by the gateway's key. The ledger takes none from a replaced key, and those that it has count unless the key was stolen.

A response's label comes from memory and waits for nothing, which closed [bug 1080](bugs/bug-1080-a-verdict-while-the-label-waits.md).

Deleted: the wait for disk and pin, the quorum before a label is shown, the counts of retractions, the three ways of having heard enough, gateways asking each other for flags, and the renewal of checks under new keys.
Without tests, `gateway/answers` is only 104 lines shorter, since signatures and format 1's checks came in.

## What was kept, and why

My first plan deleted the start's side too: the rule that it says `audited` of an earlier answer only once it has heard nearly all keepers. A label no longer needs that. A *warning* does.
Without it a user could be told "Do not trust this answer" in an outage, and `audited` after the gateway's machine went back, while two nodes that have the taint are merely away. That is worse than bug 603 was.
Waiting for *all* keepers would be simpler, but any restart while one verifier is down would then cost the window's `audited`. So that part stays as it was.

A full check can still be asked for in an outage, since volunteers do not keep its hops for long. The reply then has no label. The list of taints answers too, as incomplete, and marks each entry as a warning.

## The 503 with no fault at any gateway

A drill had nine look-ups refused with "cannot be reached, or cannot yet be sure". I first guessed a slow disk, or flags on a busy gateway. Drills of the released programs said otherwise, each with one gateway and no fault at it:

| answers | what happened to volunteers | refused look-ups |
| --- | --- | --- |
| 17,310, overloaded | one flagged | 0 |
| 88,379 and 93,984 | two flagged | 0 |
| 55,792 | a pair stopped | 0 |
| 100,354 | a pair stopped | 118 |

So it takes a doubt, and more answers than the 65,536 that memory holds. The look-up put the doubt into the answer's row, and had that saved. Being the oldest, the row then left memory, and the wait for a quorum took a missing row for a refusal.
The drill that showed the nine was not kept, so that they had this cause is an inference. The wait is now for a number in the queue to the ledger, which no row holds.
`a_busy_gateway_labels_an_answer_whose_row_leaves_memory_while_it_is_looked_up` is the test.

## What a record of clients showed

`record.py --seed 4511 --duration 120 --faults nodes,disks,keys,machines --rarer 5` made 30,244 look-ups. None of the 6,423 look-ups and checks in an outage had a label, and no taint or check went back.
It found a mistake of mine: I had taken passed checks for rare, and called a response `unverified` while its check was not committed. But any drawn answer can pass before it is handed over, and 2 of 702 in calm times did. It now keeps the label that it had.
That run also broke checks of waiting times and refusals, with the cores 4% idle, and three paused verifiers ended. It was not repeated after this fix.

## What it costs

- Without a majority there is no label at all, not even of an answer that was `checked` an hour ago.
- Each round of look-ups takes two reads of the ledger, where it took one. The first look at a doubt, a later route or a check waits for a commit.
- A stolen key costs its answers their `audited` and `checked`, even on the gateway's own disk.

## What is left

- A taint whose every copy is destroyed before it is committed is lost. What remains is the same as if the audit had passed. The answer reads `unverified` if the gateway can see that it lost its disk, and `audited` if its whole machine went back.
- `audited` still takes the answer's own gateway. While that is down the others give 503, unless the ledger has a taint or a check.
- The ledger keeps at most 524,288 rows. Beyond that the oldest go, and rest on their gateway's disk and the other keepers again.

## Signed receipts, and the stream of taints

A receipt is signed on its canonical JSON (RFC 8785), less its null fields, since users store it through libraries that reorder keys, write integers as floats and drop nulls. A signature on the body's bytes would survive none of that.
One on a fixed list of fields would let anybody add a field. The signer is the gateway's own key and not the gateways' shared secret, which can never be replaced.
A stolen key's receipts are refused whatever their date, since the thief chooses the date.

The stream has no position to resume from: a verdict taints answers that are an hour old, so neither their times nor any gateway's count orders the events. Each stream therefore begins with all taints so far.
A scan reads the whole window, so the stream asks each gateway once a second for a count of its taints and flags, and scans only when one has changed.
