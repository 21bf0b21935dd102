# Bug 2842: lost hops ran out of time in their queue

**Found by** a reading of the fix of 2645.

**How it showed.** In virtual time, an honest volunteer had lost four hops, and took four minutes to compute each again. The last two were taken for withheld, which stops it and its neighbour.

**Cause.** An auditor asks a volunteer for one lost hop at a time, and each one's ten minutes ran while it waited for its turn.

**Fix.** They begin anew whenever the volunteer gives a lost hop with the hash that it signed, for two hours at most. One that gives none still has ten minutes for all of them.

**Tests.** `the_time_that_a_lost_hop_waits_behind_others_…` and the next in `crates/auditor/tests/auditor/redo.rs`.

**Cost.** One that gives a right hop every few minutes can drag a recheck out for two hours, in quarantine. Its past is doubted after ten minutes, as before, and so is that of an honest one that needs so long.

**What is left.** A volunteer also computes one at a time for all auditors together, and that wait still counts.
