# Bug K17: responses said `audited` while the only auditor hung (partly fixed)

**Found by** a reading of the code. An independent test of known bugs showed it on real processes, with a disk that hangs.

**How it showed.** Responses said `audited` for 32 s while no audit ended.

**Cause.** The auditor answered pings, and a gateway can tell a hung one from a slow one only by a long wait.

**Fix.** A model's files are read a megabyte at a time, and each step is timed. An auditor is not ready while one has lasted 1.5 s. A large file on a slow disk does not set that off.

**Tests.** `test_an_auditor_whose_disk_hangs_says_so_…` in `tests/test_warnings.py`.

**Cost.** An auditor whose disk takes 1.5 s to spin up is away meanwhile.

**What is left.** Threads or a GPU that hang are still found only by the gateway's watch of 15 s. One step of arithmetic may honestly take seconds, so no such limit fits there. The receipts of those answers read `unverified`.
