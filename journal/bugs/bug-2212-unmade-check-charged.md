# Bug 2212: a check that was never made was charged

**Found by** an independent test of clients.

**How it showed.** With no auditor, 100 tokens took 500 of a budget, where 200 were due.

**Cause.** The price was settled before the check was asked for.

**Fix.** A check's price is charged after it, unless no auditor took it.

**Test.** `test_a_check_that_no_auditor_takes_is_not_charged`.

**Cost.** A gateway that dies during a check does not charge for it.
