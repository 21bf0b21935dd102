# 640. A call to keep a hop told of its draw

**Seen** by reading the fix of [bug 331](bug-331-overtaken-step.md), and then in a test of the dispatcher; not on real processes. Of the attempts that had ended, the call named only those whose audits had begun, and did not wait for the leader to hear of them.
So a cheater whose hop had been overtaken learnt of its draw first, and could erase it by knocking out the gateway alone.

**Fix.** Until the leader has taken a report from after an attempt's end, that attempt is named whether it is drawn or not. From then on it is named only once the leader has its draw.

**Cost.** A few more hops are named. An audit that begins late, behind 512 others, has its hops kept one report later.

**Test.** `what_a_volunteer_is_asked_to_keep_tells_of_no_draw_…` in `crates/dispatch/tests/gateway/keeping.rs`. The test before it now has the gateway report twice; its assertions are the same.

**Checked independently.** By reading, the calls tell of no draw, and the changed test is as strict. The later call could come too late ([712](bug-712-pushed-out-before-the-leader-had-heard.md)).
