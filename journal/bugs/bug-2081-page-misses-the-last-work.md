# Bug 2081: a volunteer's page missed its last work, and lost its totals in a restart

**Found by** an independent test of the volunteer's program.

**How it showed.** 66 s after `pause`, `standing` said 20 requests and the page 0.

**Cause.** A leaver saved its count but told nobody. Gateways held counts only in memory, and one who is away cannot say them again.

**Fix.** A leaver tells all gateways side by side, and waits up to 2 s for that. Each gateway keeps the counts in the file `given`, on a thread for which nothing waits.

**Test.** `test_a_leavers_page_…` in `tests/test_volunteer_pages.py`.

**Cost.** A gateway's folder has one more file, of about 50 bytes a name, which may be lost. A gateway that is down while a volunteer leaves keeps the older count.
