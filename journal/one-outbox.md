# One outbox

## The problem

A hit found in an outage has to reach the ledger afterwards, whatever becomes of its gateway. A flag or a revocation has to outlive a restore. Each such need had got a mechanism of its own:

| mechanism | what it kept | how |
| --- | --- | --- |
| the spool | batches, in order | a file for each, with `Follows` to let them overtake each other |
| its copies | the same, sealed | pieces at every auditor and gateway, which only their owner could take back |
| bars | flags and revocations | a file at every auditor and verifier |
| the file of bindings, and legends | whom a batch's ids stood for | a digest, and a second exchange if the ledger disagreed |
| two loops | revocations that the ledger lacked | one in gateways, one in verifiers |

Independent testers kept finding orders of faults that fell between them ([304](bugs/bug-304-hits-lived-on-one-disk.md), [580](bugs/bug-580-overtaking-hits-were-diluted.md), [582](bugs/bug-582-a-replaced-key-spoke-through-a-keeper.md), [864](bugs/bug-864-a-restore-lost-newcomers-and-their-hits.md)), and no simulation ran any of it.
They had one cause. A batch meant something only in its place in a sequence, in the ledger that gave out its ids, and on its own gateway's link. So a copy was of no use while that gateway stayed down.

## The design

What must not be lost is a signed **record** that stands alone. Every trusted node runs the same outbox, with one redb table, and delivers by itself. All else goes from memory in a run's numbered batches.
The decisions are in `crates/trust`, where the seeded simulation drives them.

- A **finding** has its run's total of hops at each of its volunteers, and their bindings. Totals merge by maximum, so order does not matter, and an overtaking hit is no longer diluted up to twofold.
- A **ban** is kept for ever, and sent again in each new epoch.
- A hit that the ledger refuses, as after a rotation, goes to a gateway for **repair**. Its own gateway has it signed again. Any other recomputes it and reports the hit alone.

## Choices

Sizes are worked out from the types. Only the chosen options were built.

**Naming a volunteer in counts.** These go into the log every second, for every volunteer at work.

| option | bytes, with the total | why not |
| --- | --- | --- |
| the key | 35 | 140 kB a second from each gateway of a cell of 4,000 |
| 4 bytes of a hash | 7 | two of 40,000 share a tag 17% of the time |
| 8 bytes of a hash | 11 | the ledger needs an index, to be rebuilt with every enrolment |
| **8 bytes, and the id as a hint** | 13 | Chosen. The ledger checks the hint with one hash, and searches only after a restore. The hash takes in the run's random id, so no shared secret is needed. |

**Counting a finding once.** By its number within its run, in a bitmap. A hash of its content would change when a hit is signed again. The set is kept for each gateway's seat, so a stolen key cannot use up another gateway's numbers or spoil its totals.

**Counts ride in the numbered batch,** and become a record only when they have waited 5 s, beside a finding that waits, or at an exit. As a record each time they would cost a sync and a log entry a second.

**Copies are not sealed.** A carrier has to read a record to deliver it. So the thief of an auditor's key now sees hits that it did not audit, as it already did when asked to confirm them.

**An auditor does not save its own hits.** That was the plan, and it was dropped. The auditor does not know the run's total, so its version would count among 2^20 hops, and whenever it beat the gateway's to the ledger it would weaken the test that promise 2 rests on.
A hit that dies with its gateway ends the volunteer's try through the open draw instead, or through the auditor's word if the answer was unverified.

**Gateways keep no bindings.** Volunteers carry their own, and show them to a gateway even while the relay refuses them. That alone would have let a flagged volunteer hide its binding after a restore and use its invitation with a new key. So a flag's binding is a ban too.

**The file `revoked` stays.** A verifier's lies beside its key, and so outlives the restore that empties its folder, outbox and all. The relay has no outbox. The file feeds the outbox, which does all sending.

## Draws are committed

A draw used to be only in the leader's memory, so knocking out a gateway and the leader together gave a cheater another try ([37](bugs/bug-37-smaller-promises.md)). Now the gateway sends the draws that it has opened and closed in a small batch, at most every 15 ms, and audits wait for its commit.

- The first idea was to seed a new leader from the log and otherwise go on with gateways' reports. A draw whose closing died with its gateway would then have lain in the log until some election days later, when no auditor could vouch for it. So the log is the only source.
- The second was to let an heir commit the draw as its own. Between that commit and the heir's next report nothing would hold settlement. So a draw stays an orphan until it is closed, and several gateways may audit it.

**The cost.** Four users asked one gateway as fast as they could for 6 s, on the stand-in with three stages, one pipeline and three verifiers. The whole pool had four cores of a shared, busy machine. Old and new took turns, six times each. They differ in other changes too, such as the gateway's threads.

| | before | after |
| --- | --- | --- |
| audited answers a second | 627, 591, 510, 593, 672, 497 | 445, 569, 433, 653, 530, 459 |
| answers not audited | 0 | 0 |
| log entries a second | 10 to 13 | 56 to 70 |
| cores of all verifiers together (three runs) | 0.06 | 0.22 to 0.23 |

So the mean rate fell by 11%, which is less than either's spread. The entries are bounded for each gateway, whatever its traffic. A longer gap while settlement is calm would save most of them, and was not tried.

## Rechecks

A recheck lived in its gateway's memory, so after a restart a pair's term was neither undone nor published. [Records on real processes](promise-record.md) met that twice.
It did not fall out of the outbox, since a recheck needs the attempt's signed hashes. Keeping those at auditors would not outlive a restart of the pool, and on the gateway's disk not its loss. So they go into the log as a finding, a few kB with nothing of the conversation, until the term is decided.
The leader hands out those of runs without a lease. The heir cannot taint the answer, and reports a hit only as an erasure, having no count for it.

## A refuted hit

An audit from tokens stops at its first hit, and a sequel covered the later hops only if that hit stood. The test showed the attempt settling with five of eight hops unaudited. Now any audit from tokens that stops short has its sequel.

## What was wrong at first

| mistake | found by |
| --- | --- |
| With four silent peers ahead of it, a fifth was never tried: each rested for less than the next took to time out. | an independent reading |
| A carrier deleted a refused hit once one gateway had it, so three copies shrank to one just when a key was replaced. | the simulation |
| A hop begun just before a restore named a volunteer that the new roster lacked, and its hit went without a binding. | the simulation |
| A ledger with an older pool file took the word of an auditor that the sender knew to be replaced. | an older test on real processes |
| Bans waited for the restored ledger to have an epoch, which waits for a gateway. | an older test on real processes |
| Two locks were taken in both orders, which hung a gateway with several threads. | a test of labels |

## Format 1

Each gateway turns its spool into records whose numbers follow from the batches', so they count once though the spool and several copies are all imported. Only the owner can unseal the copies, so every start of a gateway asks each auditor and gateway for them once.
The judge keeps `Follows` and `Edition` to replay the old log.

## Left

- A carrier that loses its disk is not given the record again while its owner runs on.
- A carrier that has not learnt of a commit when the ledger is restored delivers that hit again, with its own run's count and not the others'.
- A flagged key whose invitation is contested has no binding to keep. After a second restore its twin can serve until the flagged key says hello.
