# Bug K26: a gateway that was resumed from a snapshot of its memory numbered its answers again

**Found by** a bug planted in the simulation.

**How it showed.** A new answer had the label of the one that had got its number after the snapshot.

**Cause.** A run counted in memory alone, and so did its batches and findings, which the ledger then took for repeats.

**Fix.** A resumed process has lost all its links. So before a run numbers an answer whose first and last volunteers have both linked anew, it leaps ahead by a random distance of up to 2⁴⁰, which comes from the kernel and the clock. That works in an outage too. After each new link to a trusted node it also asks the leader whether the ledger has a batch that it has yet to make. If so it starts afresh, before it takes a lease.

**Tests.** `crates/trust/tests/labels/resumed.rs`. No real snapshot has been resumed, and the fresh start has no test.

**Cost.** Receipts' ids are some 7 characters longer. Each leap stays in the ledger, at some 30 bytes.

**What is left.** A finding that the resumed run makes before it hears a leader can still be taken for a repeat. Its taint is not, and its auditor has the draw reported as erased.

`known_issue_k26_…` in `crates/trust/tests/outbox/counting.rs` shows it: nine hits that flag under a new run's id flag nobody under the old one's. No fix was built. Findings could leap as answers do, but the ledger takes a gap in their numbers for findings that are still to come, and replays later ones when those arrive. That rule would have to change too.
