# 2900: a test's free port is taken before its node listens

**Found by** CI, which refused 559878b5 for it.

**How it showed.** `an_audit_in_parts_finds_what_a_whole_one_does` failed after 34 s with "the auditor does not listen". Nothing else failed.

**Cause.** The test's rig asked the system for a free port, closed it, and started an auditor there. Any socket could be given that port meanwhile, the auditor's own for HTTP included. The auditor then gave up after 2 s, and the rig dropped its error.
With only 200 ports to choose from, in a network namespace, the test failed in 6 of 60 runs, with the same words and after 33 to 34 s.

**Fix.** The rig keeps a socket bound to the port, which does not listen and so lets the auditor bind beside it. It also shows the auditor's error. The same mistake was in `it_is_back_within_two_seconds_of_a_gateway`, whose port lay free for 4 s, and in `tests/test_example_backend.py`. Whole pools take their ports from outside the system's range.

**Test.** The same tests, with no limit or timing changed. With 200 ports the first then passed 60 of 60 runs.
