# 2080. Six tabs hung the site

**Found by** an independent test of the pages.

**Seen.** With six tabs of one gateway, all said "Offline", and no question was sent.

**Cause.** Each tab held a stream of verdicts open, and a browser has six connections for a host.

**Fix.** A visible tab asks twice a second for the verdicts from its last one on. If that one's hash has changed, it reads them all again, which also mends a tab that outlived its pool.

**Cost.** A verdict shows up to half a second later. Six answers that stream at once still take all six connections while they last.

**Test.** `test_many_tabs_leave_connections_for_a_question` in `tests/test_pages.py`.
