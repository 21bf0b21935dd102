# Bug 980: auditors that shared the stages fetched for nobody

**How it showed.** Found by an independent tester, who attacked the fix of bug 821. Two auditors had half of the stages each, and two stages could not dial the first. Right answers turned `tainted`, and honest volunteers were stopped.

**Cause.** Only auditors that had no part in an audit were asked to fetch a missing tensor, and both had had a part.

**Fix.** If an audit was made in parts, any auditor may be asked. A fetched tensor is still held against its signed hash.

**Test.** `test_nor_does_one_that_shares_the_stages_with_the_only_other` in `tests/test_silence.py`.

**Cost.** In such a pool too, a silent pair's stop waits for that fetch.

**Checked independently.** Four more cases, with halves, quarters and shares that overlap, tainted nothing and stopped nobody. Two withholding pairs were still stopped.
