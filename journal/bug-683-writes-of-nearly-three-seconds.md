# Bug 683: disks that all take nearly 3 s for each write may elect nobody (open)

**How it shows.** In simulation, at 2.9 s for each write and with one verifier away, most runs in which the other four restarted saved nothing in 290 s. At 2.7 s all did. This is what is left of [bug 562](bug-562-no-leader-on-slow-disks.md).

**Cause.** Not found.

**What was tried.** Asking a silent voter twelve times, and waiting for five writes after a vote. Neither helped.

**Test.** `known_issue_disks_whose_every_write_takes_nearly_three_seconds_…` in `crates/ledger/tests/schedules/pins.rs`.
