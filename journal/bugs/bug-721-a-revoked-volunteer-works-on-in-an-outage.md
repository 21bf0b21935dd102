# Bug 721: in an outage, a revoked volunteer that is connected goes on working

**How it showed.** By reading, after [bug 720](bug-720-a-welcome-from-an-old-roster.md), and then twice on real processes.

- With no majority, the gateways took an invitation's revocation. `revoke` exited with 2, since the ledger had not. That volunteer then served 20 of 40 answers.
- A gateway's machine went back whole, and an auditor told it of a revocation that the ledger had saved. The volunteer had connected before that, and served 11 of 40.

With no majority, such answers are `unverified`. But the volunteer still sees its part of them.

**Cause.** A hello is held to all revocations that the gateway knows of. A volunteer that is already there is held to the roster alone (`Presences::answer`), and `Gateway::adopt` puts flags on the roster, but no revocations.
So by reading it ends when the ledger is back.

**Fix.** Whenever a gateway hears of a revocation, it gives those volunteers no more work and hangs up on them, whatever the roster says (`Presences::dismiss_revoked`).

**Test.** `test_a_revocation_that_is_heard_in_an_outage_ends_a_volunteers_work` in `tests/test_gateway_disks.py` is the second case. It fails without the fix, and passed ten times of ten on busy cores.

**Checked independently.** In the first case the volunteer now got 0 of 120 routes, and ended. By reading, a hello that is being answered at the very moment of the revocation could still slip by; that was not seen.
