# K96. A volunteer that hung while idle stayed green

**Found by** the author of the map.

**Seen.** A stopped process was `online` for as long as it got no work.

**Cause.** Volunteers are pinged only when work is late, since standing heartbeats cost too much in a large pool.

**Fix.** While somebody asks who is online, each is probed every 10 s. A probe bears on no route, so looking at the map moves no work.

**Test.** `test_a_volunteer_that_hangs_while_idle_is_not_shown_online`.
