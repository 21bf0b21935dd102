# Bug 2238: gateways kept an edition that the ledger never got

**Found by** an independent test of the fixes to editions.

**How it showed.** Two edits failed in an outage, and the operator dropped them. Gateways had taken them, and passed over the next edition that was saved.

**Cause.** The fix of bug 2220 had `publish` hand out every edition, saved or not.

**Fix.** It hands out an unsaved one only if that has a new issuer, which the operator cannot drop. And a gateway now gives up a file that cannot follow the ledger's (bug 2241).

**Tests.** `test_no_gateway_takes_an_edit_that_the_ledger_has_not_saved` in `tests/test_editions.py`.

**Cost.** None.
