# Bug 2684: just after `rotate`, a gateway called new receipts unknown

**Found by** an independent test of the operator's tools.

**How it showed.** For a second after its key was replaced as stolen, a gateway gave a 404 for the answers of the others.

**Cause.** They had a new secret. It took its lease to show that it knew them all, but that lasts 1.2 s. Any gateway that hears of the edition late had the same gap, also for `previous_response_id`.

**Fix.** Before it calls an id unknown, a gateway reads the ledger's pool file and tries again. If it cannot, the answer is a 503.

**Test.** `test_a_gateway_whose_key_was_just_replaced_calls_no_receipt_unknown` in `tests/test_thefts.py`.

**Cost.** One read of the ledger for each request with a made-up id.
