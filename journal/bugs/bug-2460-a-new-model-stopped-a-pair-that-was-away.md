# Bug 2460: `change-model` got an honest pair stopped that awaited a recheck

**Who found it.** An independent test of the operator's tools.

**How it showed.** Two `fp32` neighbours crashed during a drawn answer, and kept their hops. The model was changed, or `max_rows` lowered, before they were back. Both were published as `stopped`.

**Cause.** The auditor judged the recheck by the present pool file. The hops' signatures did not fit the new model, and their tensors were more than its links now took. Whatever it could not recompute counted as withheld.

**Fix.** It finds the model by the signatures, and takes an opening as large as it has asked for. If that model's folder has gone it asks nobody, and the recheck stays open: the pair serves its term, and nothing is published.

**Test.** `tests/test_outdated_rechecks.py`.
