# K87: a gateway that was cut off from the verifiers heard of no newcomer

**Who found it.** The simulator's campaign of honest days.

**Cause.** A gateway that still had the ledger refused to pass on its signed updates. Each one that the asker took would have voided the leader's answer that was on its way.

**Fix.** Every gateway passes them on. The asker stops taking them as soon as the leader answers it again.

**Test.** `tests/test_cut_off_gateway.py`.
