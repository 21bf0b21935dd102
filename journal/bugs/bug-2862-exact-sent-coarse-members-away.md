# Bug 2862: `exact = true` made every volunteer with a `--class` exit

**Found by** an independent test of the operator's tools.

**How it showed.** The operator published `exact = true`, or changed the model to a mixture, which has no other class. Volunteers with `--class q8` started afresh and exited, and the pool gave 503s.

**Cause.** In such a pool `exact` was only the default, and a volunteer starts afresh with its old options.

**Fix.** One that has joined from its folder before serves in `exact` there, and says so. A newcomer is still refused, since its owner is there to choose.

**Test.** `test_a_coarse_member_serves_on_in_exact_…` in `tests/test_editions.py`.

**Cost.** None.
