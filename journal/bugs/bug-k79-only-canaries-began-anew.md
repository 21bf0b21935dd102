# K79: only a canary's conversation began anew for a lost cache

**Who found it.** An independent reading of the floor.

**Cause.** A later turn's floor counts only its new rows. If an auditor's shelf had dropped the displaced conversation, the canary could not keep that floor, so its conversation ended. No real one ends that way.

**Fix.** It goes on, with a floor that counts all its rows. When a gateway hears of a loss, the same floor is given to the parked turns of every user who has as many rows as the loser had displaced.
The shelf takes from the user who has most, so with other coins any of those could have lost instead.

**Cost.** While a shelf overflows, those users' next turns wait as long as first turns. A user who fills a shelf through one gateway can do that to nearly all users of another.

**What is left.** A turn that begins in the quarter of a second before a roll call tells of its loss ends early, and counts as late. So does a canary whose auditor fails under it.

**Test.** `a_canary_whose_caches_gave_way_goes_on_at_the_same_floor_as_a_real_turn_like_it` in `crates/gateway/src/core/turns.rs`. No pool of real processes has filled a shelf.

**Expected to fail.** `known_issue_k79_…` in `crates/gateway/src/reference/tests.rs` shows a canary that is late since its auditor has suddenly slowed.
