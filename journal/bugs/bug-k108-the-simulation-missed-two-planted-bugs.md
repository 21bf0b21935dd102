# K108: the simulation's 300 seeds missed two planted bugs

**Found by** `scripts/plant-bugs`.

**How it showed.** `end-without-route` failed 1 of 600 schedules, and `draw-not-committed` 1 of 2,400.

**Cause.** The invariants saw only the harm, which takes a verdict or a crash at just the wrong moment.

**Fix.** They now hold the rules themselves. `ends_have_their_routes` asks that the table never has an end without each later volunteer. `draws_hold_settlement` also asks that the log has a draw before its volunteer is asked.

**Test.** The two now fail 118 and 292 of the 300 schedules. `DrawNotCommitted` is among the bugs that every run of the tests plants.

**What is left.** Some other planted bugs still fail only a few of the 300, and the simulation still gives a hit 35 s to count.
