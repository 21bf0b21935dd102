# Bug 683: disks that all took nearly 3 s for each write saved nothing

**How it showed.** An independent tester found it in simulation. At 2.9 s for each write and with one verifier away, most runs in which the other four restarted saved nothing in 290 s. At 2.7 s all did. This was what was left of [bug 562](bug-562-no-leader-on-slow-disks.md).

**Cause.** It was taken for a failed election, and longer waits for votes did not help. But a leader was elected, after 50 s. It gave up each call with entries after 1 s, and Raft called again with all that had been proposed since. The follower then had more to write, so it hardly ever answered in time.
And a proposal gave up after 3 s, so its next try queued behind it, and was late too. With commands that keep coming, writes of just over 1 s were enough.

**Fix.** Both wait for as long as four of the leader's own writes take, if that is longer. Only timeouts have changed, and none on disks that write in 0.25 s.

**Tests.** `disks_whose_every_write_takes_nearly_three_seconds_still_save`, which was a known issue, and `slow_disks_save_while_commands_keep_coming`, in `crates/ledger/tests/schedules/pins.rs`.
On real processes, by hand, every verifier's `fdatasync` was delayed by 1.4 s while `revoke` ran twice a second. In 30 s one of 60 was confirmed before the fix, and 54 after.
A first fix passed in simulation and changed nothing there, since the verifiers' links had a timeout of their own. No test in the suite holds that line.

**Cost.** A leader with a slow disk repeats a lost call later. On such disks a restart still takes about a minute, and gateways and commands keep their own timeouts.

**Checked independently.** Of 80 revocations, all were confirmed at 2.85 s for each sync, and 58 across a restart. But at 2.4 s only 38 were, in a run that lost its leader for some 20 s with nobody killed.
