# Bug 3400: one stage's hop made up for another's

**Found by** a reading of the rules for [machines with several stages](../fewer-lines.md). It was never released. **Fixed.**

**How it showed.** Two stages of a machine fail to open one request. One then shows its hop, and the other stays away. At the second recheck the term of both was undone, though the second hop had never been seen.

**Cause.** Each name's record listed the request once for each silent stage, and any `Shown` struck off one entry. But a gateway repeats `Shown` with every recheck, which had done no harm while each name stood alone.

**Fix.** Another stage's hop is listed under an id of its own. No stored type changed.

**Test.** The judge's `a_hop_that_one_stage_shows_never_makes_up_for_anothers`, which failed without the fix. That gateways repeat the report was read in `report_findings`, and not run.
