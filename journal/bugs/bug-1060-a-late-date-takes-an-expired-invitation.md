# Bug 1060: a gateway whose date is behind takes an expired invitation

**How it shows.** Found by an independent record, seed 742. A gateway's date was 90 s behind, and an invitation that had expired 3 s earlier joined through it, for good.

**Cause.** The gateway goes by its own date, and the ledger by the batch's, which is the same.

**Fix.** The leader asks the other verifiers for their dates, and writes the median into each batch in which an invitation is first used. The ledger judges expiry by that. It is in the log, so all replicas agree, and entries of version 1 replay by their own date.
Gateways ask for the same date every 5 s and run it on by their monotonic clocks. So they refuse the model's download by it too, and one whose date is ahead turns no good invitation away.

Users' tokens gained an expiry at the same time, and at first went by the gateway's own date. An independent record (seed 4502) found a gateway two days ahead refusing a good one. They now use the same date.

**Rejected, by reasoning alone.** The later of the gateway's date and the judge's time: a date that was once ahead would expire good invitations for good. The leader's own date: one wrong clock again decides.

**Cost.** A hung verifier holds a newcomer up for 0.3 s. Each gateway makes one small call every 5 s, and the leader asks its peers at most once a second.

**What is left.** A wrong date decides if half of the verifiers that the leader has heard share it and are ahead, or most are behind. Auditors and the relay go by their own dates, but that admits nobody: it only grants or delays a link.

**Tests.** `test_a_gateway_whose_date_is_behind_…` and `…_is_ahead_…` in `tests/test_date_steps.py`, and the one in `crates/node/src/verifier/dates.rs`.
