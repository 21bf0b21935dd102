# 710. Tests took a stop for a flag

**Seen** by reading. Since [bug 130](bug-130-unpublished-stops.md)'s fix a first term in `exact` is published. The recorder's check of C1 stopped counting at any stop, so a cheater that was never flagged could pass it.
`Pool.catch_cheater` and two tests, in `tests/test_applications.py` and `tests/test_full_checks.py`, ended at a verdict of any kind too.

**Fix.** Those wait for `flagged`. The recorder takes a stop only for a pair that both withhold, and a second stop for one that keeps inside the bound.
By reading, `tests/checker`, `tests/attacks` and the checks in `crates/lab` take no stop for a flag.

**Test.** The error that `tests/promises/record.py --plant` puts in for C1 is now a cheater that is stopped and goes on. The old check misses it, and the new one finds it. Eight kept records pass the new check; half of them put it to a test.

**Checked independently.** The recorder's check is at least as strict: it never stops counting sooner than before, so whatever broke the old one breaks it.
On a fresh record the new check found both the old planted error and the new one, which the old check missed. `catch_cheater` and both loops end on fewer verdicts, within the same limits.
One wait in `tests/test_full_checks.py` asked for a single verdict of any kind. It now asks that the cheater's latest be a flag and that nobody else have one, so it allows a stop before the flag, as the promises do.
