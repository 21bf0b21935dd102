# Bug 630: a quarantined volunteer's audits got round the limit on memory

**How it showed.** By reading the fix of [bug 376](bug-376-audits-and-memory.md), and then in virtual time. With audits stalled and one volunteer in quarantine, one user had hundreds of sessions kept where there was room for four.

**Cause.** In an outage, or when nothing settles, a request that has no room starts all the same, as `unverified`. One through a quarantined volunteer still has to be audited, so its tensors were kept.

**Fix.** A quarantined volunteer has no room for a user that has none. The request takes another volunteer, or waits. Sessions that had already begun are still audited.

**Test.** `stalled_audits_of_a_quarantined_volunteer_…` in `crates/dispatch/tests/gateway/long_audits.rs`.

**Cost.** If a stage has only quarantined volunteers, a user whose share is full of stalled audits is refused until one ends.

**Checked independently.** By reading only: no break was found.
