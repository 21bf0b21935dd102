# Bug 22: a leader that could not serve stayed

**How it showed.** A leader whose disk hung, or whose pin had one bit flipped, kept its place with heartbeats. No verifier answered, and every answer was `unverified`.

**Cause.** Raft's heartbeats need neither the disk nor the pin.

**Fix.** A replica that is short of its pin, or has been at one write for 3 s, sends nothing as a candidate or a leader, so the others replace it. A hung disk shows in `/v1/replica` and `/readyz`. It is no fault that restarts the replica, or a disk that is merely slow would never get on. A pin has a checksum, and a damaged one is logged and ignored.

**Test.** `a_leader_whose_disk_hangs_…` and `one_pin_of_a_chain_that_nobody_has_…` in `crates/ledger/tests/schedules/pins.rs`. 300 more random schedules have hung disks.

**Cost.** A verifier refuses reads while a write has taken over 3 s.

**Checked independently.** The last three tests in `pins.rs` try a leader whose writes take from 0.5 to 8 s, an empty disk whose every write takes 5 s, and all disks stalling together. The ledger got on in each.
A hung disk still stopped a node by way of a new pool file: [bug 204](bug-204-pool-file-on-a-hung-disk.md).
