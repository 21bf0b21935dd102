# K45: one user's replays can close every uplink to new prompts

**Found by** reading, when [the floor was checked at scale](../checking-the-floor-at-scale.md). **Open.** It has now been tried in virtual time, and not on real processes.

**What a volunteer cannot do.** It cannot have its accomplice's answer replayed again and again. Whether it fails a step or says that its cache is full, the answer is replayed once, and does not come back to it.
The checks of memory and of settlement that a replay skips at its start are made when it ends.

**What it can.** It waits until it has several of that user's answers, and hangs up. Their replays are spread over all uplinks, and each uplink with a second of them takes no new prompt.
Six answers of 384 rows did that to three pipelines at 4 ms a row. The same rows as new prompts left room.

**Why it is not fixed.** An honest volunteer's crash does the same, and there the rule is what keeps [pauses in mid-answer short](../mass-failure.md). Counting each user's replays for only a share of the second would tell the two apart.
That needs bookings by user on every uplink, and the drill of a lost region to be run again.

**Tests.** In `crates/dispatch/tests/gateway/sessions/uplinks.rs`, `a_volunteer_cannot_have_…` passes, and `known_issue_k45_…` is expected to fail.
