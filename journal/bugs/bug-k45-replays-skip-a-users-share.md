# K45: a replay skips the checks on its user's share (a lead)

**Found by** [an independent reading of the floor](../checking-the-floor-at-scale.md#what-one-user-can-cost-the-others).

**How it might show.** A replay is not held to its user's share of unsettled work or of memory, and a second of replays closes an uplink to new prompts. A user alone has no known way to cause replays. One with a volunteer's help might, and so slow the others.

**It has not been shown,** so it has no test, and no fix was tried. Replays go first on purpose: their streams have begun, and would otherwise break off.
