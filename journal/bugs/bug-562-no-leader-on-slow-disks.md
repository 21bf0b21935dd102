# Bug 562: verifiers whose disks were all slow never elected a leader

**How it showed.** In the first run of `record.py --seed 600` (see [the record](../promise-record.md)), at 9d2a8b1, `rotate verifier-1` was not saved, and nor was any `publish` for 120 s, amid kills of verifiers.
The recorder kept no logs. In just those two minutes, other work copied many gigabytes on the disk that all its verifiers shared.

**Cause.** An election takes several synced writes in a row, and its timers made no allowance for them. A vote that took 1 s to save came too late for its call, and before then its candidate or its voter had begun the next election.
A leader that did win took its slow answers for a lost lease, and stood again. In simulation, with one verifier away, an election took half a minute at 0.5 s for each write, and never ended at 1 s.
On real processes at 9d2a8b1, with every sync delayed by 1 or 1.5 s, kills and `rotate verifier-1` showed just this: no `publish` for 120 s. With the fix it took 22 and 36 s.
With the logs gone it cannot be proved that this is what that run met. The rotation matters only in that it shuts one verifier out.

**Fix.** A replica that has just voted neither starts nor backs another election for the time of three of its own writes. A candidate asks a silent voter again.
A leader stands again at once only if its disk is quick, and it has committed something.

**Test.** `disks_that_are_all_slow_still_elect_a_leader` in `crates/ledger/tests/schedules/pins.rs`, at 0.4 to 2.5 s for each write. With 1 s, a verdict is now saved about 12 s after the leader's death.

**Cost.** None on quick disks. A write of over 3 s still counts as a hung disk.

**Other causes that were looked for.** Random schedules with one verifier shut out for good, and flipped bits in a real database's header and pages, never left the ledger stuck.
The recorder keeps its logs now, and counts this as a break: `the_ledger_is_never_stuck_for_minutes`.

**Checked independently,** in simulation, with disks that hang once or twice, turn quick again, or stay slow. That found [681](bug-681-a-disk-was-thought-slow-for-too-long.md) and [683](bug-683-writes-of-nearly-three-seconds.md).
