# Bug 212: a restart gave back the `audited` that a stop had taken

**How it showed.** An answer read `unverified` after a stop, and `audited` after a start on a roster from before it. A kill within 2 s of the stop, and an outage, lead to that.

**Cause.** The doubt was only in the roster, which is saved late, and no pin counts stops.

**Fix.** The doubt is written to the answer's own row before it is first shown, as a verdict's taint is.

**Test.** `what_a_stop_took_back_stays_so_after_a_start_on_a_roster_that_lacks_the_stop` in `crates/node/src/gateway/answers/tests.rs`.

**Cost.** The first look at such an answer waits for a sync.
