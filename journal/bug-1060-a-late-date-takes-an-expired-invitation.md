# Bug 1060: a gateway whose date is behind takes an expired invitation (open)

**How it shows.** Found by an independent record, seed 742. A gateway's date was 90 s behind, and an invitation that had expired 3 s earlier joined through it, for good.

**Cause.** The gateway goes by its own date, and the ledger by the batch's, which is the same.

**Why it is open.** No fix was tried. If the ledger took the later of that date and its own, a date that was once ahead would expire good invitations.

**Test.** `test_a_gateway_whose_date_is_behind_lets_no_expired_invitation_in` in `tests/test_date_steps.py` is expected to fail.
