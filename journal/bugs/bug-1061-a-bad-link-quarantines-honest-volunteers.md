# Bug 1061: one auditor's bad link puts honest volunteers in quarantine

**How it shows.** Found by an independent record, seed 744. One of two auditors was cut off from two stages for 29 s, and 1.5% of the run's hops were in quarantine, where under 1% are promised. Nothing was tainted, and nobody was stopped or flagged.

**Cause.** This is what the fix of bug 821 leaves. A recheck asks other auditors, but the first audit reports the pair at once.

**Fix.** A first audit that lacks a tensor has the other auditors fetch it too, before anybody is reported. They get 1 s and the time to show it, since settlement waits meanwhile.
Whoever was late to the first auditor still counts as late.

**Cost.** A pair that withholds by keeping silent is reported up to 1 s later.

**Tests.** `test_an_auditor_that_is_cut_off_from_two_stages_puts_nobody_in_quarantine` in `tests/test_silence.py` passes unchanged. The two after it test the recheck, and began by waiting for
this very fault to report a pair. Their volunteers are now cut off from the second auditor too, until the pair is reported. What they demand from then on is the same.
