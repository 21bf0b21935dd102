# Naming volunteers by key

Legends and the gateway's file of bindings have since given way to [records](one-outbox.md). The other three rules stand.

## The problem

Reports named volunteers by id, and an id means something only in the ledger that gave it out. A restore makes another ledger. Four patches tried to get the old ids back before the reports that used them:
a file of bindings at each gateway, sent first and lowest id first; a gap of 4,096 ids; a table from old ids to new; and bindings taken from peers. Independent testers found a further order of faults after each
(bugs [864](bugs/bug-864-a-restore-lost-newcomers-and-their-hits.md), 1001, 1051 and 1070), and five tests were expected to fail. All had one cause: a report's meaning was kept apart from the report.

## The rule

1. **A batch carries a legend:** the key behind each of its ids, and the verifiers' signed binding for that key. It stays with the batch on disk and in keepers' copies. The ledger takes back whom it lacks, and reads the batch by key.
2. **A hit falls on the key that signed its hop,** whatever id it came under.
3. **A volunteer keeps its binding,** and shows it in each hello.
4. **Two keys for one invitation are both put out,** without blame, and the operator invites again.

No report waits for another any more, and the gateway's logic for successors and for order is gone.

## Options

The sizes are worked out from the types. No option but the last was built, and none was timed.

| option | for each volunteer in a batch | why not |
| --- | --- | --- |
| Keys in place of ids, everywhere | 32 bytes, and again in each audit's route | Changes every stored type, and the judge's budget is shared out by id. A lost member still needs its binding. |
| Short hashes of keys | 8 bytes | Volunteers choose their keys, so the hash needs a secret that all nodes share. The same changes. |
| The whole legend in every call | some 160 bytes, where a count takes 3 | 320 kB a second from each gateway, and in the log, with 2,000 volunteers at work. |
| The legend only if the gateway's roster differs | nothing | That roster is stale just when it matters. |
| **A digest of the legend, and the whole only if the ledger disagrees** | nothing; 33 bytes a batch | Chosen. The ledger applies no batch whose digest differs, so no order of events gets a wrong id in. It costs two round trips after a restore. |

For two keys, "the older binding wins" was rejected: after two restores no order exists, and the older key may be the thief's.

## Hits with no count

A hit can come with no count of its signer's hops: from a [replaced key's copies](bugs/bug-582-a-replaced-key-spoke-through-a-keeper.md), or from a spool of format 1 whose ids nobody can explain.
Counted alone, it would make a run look shorter than it was, which could convict an honest volunteer. So each such hit adds 2^20 hops to its run: over four days of one volunteer's work at the target load.
Three still convict on the stand-in, and six on a language model. The guess was seven; the test showed six. Promise 1's proof holds as long as fewer hops than that went uncounted for each hit.

## What stays, and why

- **The gateway's file of bindings.** No hit depends on it now. It keeps the invitation and name of a volunteer that never returns from being used again, and it explains the ids in spools of format 1.
- **The gap of ids, and the old rule for taking a member back.** The log of version 1 must replay to the same verdicts. The gap also spares a gateway that runs through a restore from seeing an id change hands between an attempt and its report.
- **Stored shapes.** New reports are further variants, and a contested binding is a third state where an `Option` was. So format 1 needs no reader of its own.

## Limits

- The relay and the download of the model do not read a volunteer's binding. After a restore, one whose invitation has expired or whose issuer was replaced waits at the relay until some gateway has given its binding back.
- If every gateway has lost its disk too, so that a lost member's binding is with that member alone, its invitation can be used by another key until it is back. Both are then put out.

## Tests

`crates/judge/tests/judge/restores.rs` delivers one set of batches to 50 restored ledgers that others joined first in random orders, with the gap and without, and demands the same evidence each time. Without the gap stands for over 4,096 joins.
`tests/test_restore.py` does the orders of faults on real processes, and `tests/test_upgrade.py` imports spools and bindings of format 1.
