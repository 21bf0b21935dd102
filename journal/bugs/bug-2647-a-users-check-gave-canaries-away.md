# Bug 2647: a user's check gave canaries away

**Found by** an independent test of promise 5.

**How it showed.** With `"check": true`, the next turn came 42 ms after a canary and 67 ms after a real turn, and that pause alone scored an AUC of 0.96. On a coarse route every real turn was opened, and one canary in five.

**Cause.** A displaced answer was `checked` at once, and its canary was left alone.

**Fix.** The canary is checked in full too, and the answer's check ends only with that, whatever it finds. In `exact` every canary has had an audit already, so the check of one that was not drawn lasts as long as that audit did.

**Tests.** `tests/test_checks_of_canaries.py`; `the_check_of_a_canary_in_exact_is_over_at_once_…` in `crates/dispatch/tests/gateway/draw.rs`.

**Cost.** The check of a displaced answer takes as long as any other, and on a coarse route as much of the auditors.
