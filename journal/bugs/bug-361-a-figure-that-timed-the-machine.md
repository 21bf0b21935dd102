# Bug 361: a test of the simulator timed the machine

**How it showed.** `both_kinds_of_scores_agree_with_a_drill` failed on crowded cores: a pushing pair's verdict took 21.5 requests in the drill and 4.75 in the simulator, where a factor of 3 is allowed.

**Cause.** The figure was meant to compare how soon a push's direction is found, and was [about 400](../simulator.md) when it was written. Since pushers go to `exact`, it counts only from their first hop there.
That leaves the few hits that convict, and the time until a reader sees the verdict, at 36 requests a second. The search for the direction was not in it at all.

The pool had not become slower. With cores to spare, seven drills gave 3 to 9 at 32fa79f, and 4 to 5 at a790e9f. With four times as many threads as cores, ten gave 4 to 14, and 3 to 28.

**Fix.** The test compares all the requests that the pair carried until its verdict. That is 13 to 54 in the simulator, and 15 to 36 in those seven drills.
The old figure is kept too, with its factor, in `a_pusher_in_exact_is_convicted_as_soon_as_in_a_drill`. There the pair carries 2.4 requests a second, so a verdict may come 2.5 s late, and not a quarter of a second.

**Cost.** One more drill, of 45 s.

**Checked independently.** The old figure did time the machine: three hits convict, and the rest of it is delay. But the new figure alone was less strict. It let a conviction take some 55 more requests, where the old one let it take 9, so the second test was added.
In 500 simulated runs the new figure was 11 to 69, around a mean of 28, and one drill gave 12. A factor of 3 would fail below 9.4, which is too near, so this figure has 4.
A second reading found the change justified, and the old figure and factor kept, but only at 12 requests a second with no other cheater: at 180, a late verdict on the pair now meets only the looser bound on `carried`.
