# Bug 2056: without a majority the pool moved a machine, which then served nowhere

**Found by** an independent test of the volunteer's program.

**How it showed.** While the verifiers were down, a stage's only machine took 16 s to restart. A healthy machine was sent there, left its own stage, and waited to be enrolled for the rest of the outage. When its old stage lost its other machine, every request was refused.

**Cause.** The `Placer` never asked whether the ledger could enrol anybody, and preferred where a machine was sent to where it was still enrolled.

**Fix.** Without a lease it plans no move, and calls off that of a machine which the roster still has in its old stage. The waits before a move start again when the majority is back. A machine whose leaving was saved just before an outage still has to wait, like any newcomer.

**Test.** `nobody_is_moved_until_…` and `a_move_is_called_off_if_the_majority_…` in `crates/dispatch/tests/placer.rs`.

**Cost.** A stage that is still empty after an outage gets help up to 10 s later.
