# Bug 3: a current receipt missed a verdict

**How it showed.** A gateway that was cut off from the verifiers said `audited` and `"current": true` of an answer whose replacement was flagged.

**Cause.** It borrowed `current` from a gateway that had judged only the first route.

**Fix.** Other gateways are asked about the whole route, and say with their reply whether it is current. Lists no longer call every line current either.

**Test.** `test_a_gateway_that_is_cut_off_from_the_ledger_is_current_only_of_a_whole_route` in `tests/test_gateway_disks.py`, and `a_view_lends_its_currency_only_if_it_has_judged_the_whole_route`.

**Checked independently.** By reading. Nothing was found.
