# Bug 2647: a user's check gave canaries away

**Found by** an independent test of promise 5.

**How it showed.** With `"check": true`, the next turn came 42 ms after a canary and 67 ms after a real turn, and that pause alone scored an AUC of 0.96. On a coarse route every real turn was opened, and one canary in five.

**Cause.** A displaced answer was `checked` at once, and its canary was left alone.

**Fix.** The canary is checked in full too, and the answer's check ends only with that, whatever it finds. In `exact` every canary has had an audit already, so the check of one that was not drawn lasts as long as that audit did.

At first that only turned the sign round, to an AUC of 0.02: a displaced answer was marked at the next poll, 50 ms on, and a real one as its audit ended. A canary's check is now polled every millisecond, and less often as it drags on.
The same probe then gave 0.54 (0.45 to 0.62), and 0.47 (0.38 to 0.55) in `exact`, on 200 conversations each. That is too few to show 0.52, and no test holds the timing. An answer of several choices, of which some are real, is still marked when those have passed.

**Tests.** `tests/test_checks_of_canaries.py`; `the_check_of_a_canary_in_exact_is_over_at_once_…` in `crates/dispatch/tests/gateway/draw.rs`.

**Cost.** The check of a displaced answer takes as long as any other, and on a coarse route as much of the auditors.

**No test is expected to fail** for the answer of several choices. It shows only in which of two audits ends first.
