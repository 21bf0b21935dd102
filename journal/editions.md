# What a new edition of the pool file may change

**The problem.** Each node has two pool files: that of its start, and the latest. Nine bugs came of code that read the first while others acted on the second,
or of editions that no running pool could follow (2008, 2015, 2051, 2060, 2061, 2063 to 2066).

**The rule.** A field is fixed, or read live, or makes its node start afresh. The [runbook](../docs/runbook.md#editing-the-pool-file) has the table.
`Pool::check_succession` holds what is fixed, `EditionWatch` and `Volunteer::outdated` what restarts.

## What was weighed

| question | choice | what else, and why not |
| --- | --- | --- |
| Retiring a gateway | Only the last can go, and its key is listed as replaced. | An empty seat would let any go, but every reader of the list, and every older volunteer's, would have to skip it. Forbidding all removals leaves a dead gateway in the file, so that no list of taints is ever complete again. |
| Telling a removal from an old copy | `publish` lists the dropped key if the edited file still bears the signature of the pool's edition. | A hash of the edition before would also catch an undone address, but a node that has missed several editions could not check it. |
| The log's own rule | Unchanged (`is_later_than`). A leader proposes only what passes the strict one. | Old logs may hold editions that are now refused, and must replay the same. |
| A node on a refused file | It goes back to the ledger's, once it has that from a verifier. | Going back at anybody's word would let a stolen gateway hand volunteers an old edition, in a pool that once dropped a node. |
| `two_auditors` | Read live. | A restart was tried first. The gateway then drained for a minute and more, until the test gave up: its waiting hits needed the second auditor, which was down. So a restart now also waits at most 45 s for settlement. |
| When to restart for an added node | Once it takes connections. | At the publication it does not exist yet, and the operator may take hours. |
| Taking turns | 6 s for each earlier seat, and for as long as that one says that it is stopping. | A lease in the ledger would be exact. This can overlap if a start takes over 3 s, which costs some 503s. |
| Gateways at a change of model | All at once. | A volunteer serves one model, and stays while any gateway wants the old one. So turns would only make the outage longer. |

## Left as it is

- An outbox copies only to the nodes of its start. Those of an added cell get bans from the ledger.
- Short canaries are shared out by the number of gateways at each one's start, so two cells may send the same one.
- Verifiers always take the ledger's file over one that cannot follow it. So a backup from before a node was dropped by an older release brings that edition back.
