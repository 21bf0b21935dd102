# Bug 471: hits whose files were gone were lost, though copies were left

**How it showed.** A verdict was earned in an outage, and all files of the gateway's spool but the last were deleted, as a repair of a file system may do. The verdict never came.

**Cause.** The ledger ignores a batch after a later one. [Bug 304](bug-304-hits-lived-on-one-disk.md)'s fix asked the keepers first only if a file was damaged, and a missing one leaves no trace.

**Fix.** A gateway that starts with anything in its spool first hears the keepers, for at most 2 s.

**Test.** `test_hits_whose_files_are_gone_…` in `tests/test_outage.py`.

**Cost.** While a keeper is away, such a gateway reports up to 2 s later. As in bug 304, copies that come later than that can be ignored.
