# Bug 2864: after a restore across `change-model`, newcomers get no files until `publish`

**Found by** an independent test of the fix of [2704](bug-2704-an-unpublished-edition-spreads.md), which caused it. **Open, and not tried.**

**How it showed.** A ledger was restored to before a change of model, with the pool file of that day. The gateways were started before `publish`, against the runbook's order.
Newcomers got a 503 that says that the gateway has yet to take the new model, though it is the ledger that lacks it. In one of two runs the pool did not serve either, which was not traced. `publish` cured it at once.

**Cause.** A gateway gives newcomers the ledger's file, and that names another model than the gateway has.

**A fix might be** to give its own file in that case, or to name `publish` in the refusal. 2704's fix is kept, since that bug stopped running nodes.

**Test.** `test_a_newcomer_joins_before_a_restored_ledger_…` in `tests/test_following_a_model.py` is expected to fail.
