# Bug 431: a volunteer once stopped "with work unfinished" 0.5 s after Ctrl-C

**How it showed.** In the record of seed 513 at 1baed25, s3-26 had ten sessions, and ended 0.46 s after its Ctrl-C with code 0, saying that its work was unfinished. That breaks H7.
No gateway, auditor or verifier was down. Within that half second a gateway's date stepped two days ahead, and two volunteers of stage 1 were killed. Nobody honest was flagged, and the checks of answers held.

**Cause.** Not established, and the logs say nothing. By reading, a link to a gateway must have closed, since a gateway gives up on a leaver only after 10 s.

**Open, with no test.** It could not be repeated. Under load on the tiny model with two gateways, 72 volunteers all left cleanly, 41 of them through the same step of the date.
