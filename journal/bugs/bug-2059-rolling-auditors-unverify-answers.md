# Bug 2059: restarting auditors in turn makes answers `unverified`

**Who found it.** An independent test of the operator's tools.

**How it showed.** Each of two auditors was stopped as soon as the other's `/readyz` gave 200. Up to 4.6% of that time's answers turned `unverified`.

**Cause.** An auditor called itself ready up to 1.4 s before a gateway's ping found it so. That gateway then had no auditor for a moment, and wrote off all that was unsettled.

**Fix.** `/readyz` gives 200 only once every gateway of the cell has been told, or 4 s after the start if one is down.

**Test.** `tests/test_rolling_auditors.py`.

**Cost.** An auditor is ready up to 0.4 s later as a rule, and 3 s later while a gateway is down.
