# Bug 680: one pin could stop the leaders

**How it showed.** In simulation. A pin named a verdict that nobody had, and an uncommitted entry that only its own verifier's log had. Two leaders stopped, and with them the ledger. It takes a rare coincidence, since the entry must match.

**Cause.** The stop of [bug 16](bug-16-pins-outvoted.md) took a database that has the pinned entry for one that has the verdict.

**Fix.** The leader also asks how many verdicts that database has.

**Test.** `one_pin_whose_verdict_is_on_no_disk_stops_no_leader` in `crates/ledger/tests/schedules/pins.rs`.

**Cost.** One more round trip before a stop.

**Checked independently.** A pin whose verdict was on no disk stopped only its own verifier, through six kills of the leader.
