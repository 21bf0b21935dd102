# Bug 471: hits whose files were gone were lost, though copies were left

**How it showed.** A verdict was earned in an outage, and all files of the gateway's spool but the last were deleted, as a repair of a file system may do. The verdict never came.

**Cause.** The ledger ignored a batch after a later one. [Bug 304](bug-304-hits-lived-on-one-disk.md)'s fix asked the keepers first only if a file was damaged, and a missing one leaves no trace.

**Fix.** At first, such a gateway waited up to 2 s for the keepers. Now the ledger takes batches in any order, as bug 304 tells, and nothing waits.

**Test.** `test_hits_whose_files_are_gone_…` in `tests/test_outage.py`.

**Cost.** That of bug 304.
