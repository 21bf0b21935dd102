# Bug 2063: a new `--max-rows` never reached volunteers

**Found by** an independent test of the operator's tools.

**How it showed.** Longer prompts failed on every route until volunteers were restarted by hand.

**Cause.** A volunteer kept the limit of its start, and only other weights turned it away.

**Fix.** It starts afresh for that field. See [the design](../editions.md).

**Tests.** `test_volunteers_take_a_longer_context` in `tests/test_following_a_model.py`.

**Cost.** Volunteers load their stages again.
