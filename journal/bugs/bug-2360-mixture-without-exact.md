# Bug 2360: a pool that changed to a mixture of experts still took coarse classes

**Found by** an independent test of the operator's tools, by reading.

**How it showed.** The new pool file lacked `exact`, which `init` sets for such a model.

**Cause.** `change-model` copied the field.

**Fix.** It sets it by the same rule.

**Tests.** `test_a_pool_that_changes_to_a_mixture_takes_only_exact` in `tests/test_following_a_model.py`.

**Cost.** The field stays set if the pool changes back.
