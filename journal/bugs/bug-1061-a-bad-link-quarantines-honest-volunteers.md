# Bug 1061: one auditor's bad link puts honest volunteers in quarantine (open)

**How it shows.** Found by an independent record, seed 744. One of two auditors was cut off from two stages for 29 s, and 1.5% of the run's hops were in quarantine, where under 1% are promised. Nothing was tainted, and nobody was stopped or flagged.

**Cause.** This is what the fix of bug 821 leaves. A recheck asks other auditors, but the first audit reports the pair at once.

**Why it is open.** No fix was tried. The first audit would have to ask the others too, before its report.

**Test.** `test_an_auditor_that_is_cut_off_from_two_stages_puts_nobody_in_quarantine` in `tests/test_silence.py` is expected to fail.
