# K66: slow disks lose their leader with nobody killed

**Who found it.** An independent check of [bug 683](bug-683-writes-of-nearly-three-seconds.md).

**How it showed.** With syncs of 2.4 s, one run had no leader for some 20 s, and confirmed 38 of 80 revocations.

**Likely cause.** In simulation, writes of anything up to 2.9 s cost no leader. But one that syncs twice passes the 3 s after which a disk is taken to hang. The leader then falls silent, and an election takes several such writes.

**Fix.** A disk hangs after 3 s plus its usual time for a write.

**Test.** `disks_whose_writes_take_seconds_cost_no_leader_its_place` in `ledger/tests/schedules/slowness.rs`. The run on real processes was not repeated.

**Cost.** A slow disk that then hangs is noticed up to 3 s later. A restart on such disks is as slow as before.

**Expected to fail.** `known_issue_k66_…` in `crates/ledger/tests/schedules/slowness.rs` shows a restart that saves nothing for 44 s.
