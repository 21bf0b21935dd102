# Bug 375: a stage's file that could never be read kept its hit waiting for good

**How it showed.** With a link to itself in the place of a stage's file, a gateway that had a hit to confirm was still trying after 90 s.

**Cause.** [Bug 251](bug-251-out-of-open-files.md)'s fix waited out every error but a missing file.

**Fix.** Only a lack of open files or of memory is waited out. After ten failures of any other kind the gateway stops and names the file, as it does for a damaged one.

**Test.** `test_a_gateway_whose_stage_is_there_but_never_readable_…` in `tests/test_damaged_weights.py`.

**Cost.** A disk that gives errors for over 10 s at that moment stops the gateway.

**Checked independently.** By reading only: nothing was found.
