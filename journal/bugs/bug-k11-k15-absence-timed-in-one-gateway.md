# Bug K11 and K15: only one gateway's memory timed a pair's absence

**Found by** an independent check of changed tests. An independent test of known bugs showed K11 on real processes.

**How it showed.** If the gateway that drew a pair died, the pair's wrong answer still read `audited` after 11 minutes (K11). And any gateway's start at once doubted the past of every honest pair that was then away (K15).

**Cause.** The deadline was in the drawing run's memory. A start could not know which it had lost, and assumed the worst.

**Fix.** The ledger sets a deadline for each hop that a logged recheck waits for, and its ticks enforce it. The deadline outlives the term and the recheck. A start doubts nobody. The drawing run keeps its own timer, which also runs in an outage.

**Tests.** `the_ledger_doubts_a_pair_that_stays_away_…` and `a_volunteer_that_shows_all_its_hops_…` in `crates/trust/tests/outbox/lost_rechecks.rs`; `test_a_restart_does_not_doubt_the_past_…` in `tests/test_inherited_duties.py`.

**Cost.** The ledger's state has a new field in format 3. Its time stands still without a majority, so an outage lengthens the ten minutes.
