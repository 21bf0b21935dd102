# Bug 31: one flipped bit at an auditor expelled a whole stage

**How it showed.** A bit of a stage's file was flipped under one auditor. Every `exact` volunteer of that stage was flagged for good in 16 s.

**Cause.** Weights were hashed only at the start, and one auditor's word convicted.

**Fix.** A second auditor, or else the gateway, now confirms each hit ([keys](../keys.md)). That alone still left the honest volunteers in quarantine, and their answers tainted.
So the auditor checks its weights at each use, and stops before it reports anything ([bug 11](bug-11-damaged-head.md)). Its audits go to another.

**Test.** `tests/test_damaged_weights.py`: no answer is tainted, the ledger stays empty, and only that auditor stops.

**Checked independently.** That found bugs [190](bug-190-damaged-calibration.md) and [191](bug-191-gateway-with-a-damaged-stage.md).
