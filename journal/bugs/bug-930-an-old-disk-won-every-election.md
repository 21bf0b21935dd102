# Bug 930: one disk from before a restore won every election

**How it showed.** An independent tester found it while looking for a rare failure of [bug 682](bug-682-a-disk-from-before-a-restore.md)'s schedules.
A restore gave a verdict up, the pool saved two others, and one old disk came back without its pin. After the next few elections on real processes, four sound verifiers showed no verdicts for the 90 s that it was watched.

**Cause.** That replica's log follows the leader's, so it may be elected, once the pins name more verdicts than it has. Its machine then stops at the first verdict that differs from its disk's.
It started again after 0.5 s, and followers let their own leader campaign first. So it won again, and stopped again.

**Fix.** A replica that stops as the leader, because its chain differs or it cannot read a command, stays away for 5 s. It does not stay stopped, since sound followers stop in the same way under a leader that has gone wrong.

**Test.** `a_disk_with_another_chain_does_not_win_every_election` in `crates/ledger/tests/schedules/pins.rs`. Without the fix, at least four of its 300 seeds failed. With it, over 5,000 more passed.
On real processes, by hand, the old disk won 7 of 40 elections after the fix, and reads were back within 2.4 s each time.

**Cost.** Such a replica comes back 4.5 s later. It can still win an election, which then has to be held again.

**Not tried.** A leader whose disk takes small writes and fails a large one also starts again after 0.5 s.

**Checked independently.** With one old disk and then two, in 20 elections each, old disks led 15 times, and reads were back within 3.3 s.
