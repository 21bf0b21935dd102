# Bug 24: a hung disk stopped the gateway

**How it showed.** Look-ups parked all 512 blocking threads on the disk, and then every completion hung.

**Cause.** Each look-up took a thread, and saved the book itself, with no deadline.

**Fix.** One thread writes and at most eight read. A look-up waits for them for a limited time, and for neither if its row is in memory and saved. A save that takes 10 s counts as `disk_failing`, and memory stays bounded meanwhile.

**Test.** `test_look_ups_on_a_hung_disk_stop_no_completion` in `tests/test_gateway_disks.py`, and `look_ups_on_a_disk_that_hangs_all_end_and_leave_threads_for_inference` in `crates/node/src/gateway/answers/tests.rs`.

**Checked independently.** No hang was found by reading. Rows with bad news are not dropped, so those do grow while the disk is away. See also [bug 210](bug-210-taint-shown-on-a-hung-disk.md).
The case that first showed it is now `test_a_gateway_answers_through_900_…` in `tests/test_hangs.py`, with the whole disk hung in place of one file. Downloads could still take every thread: [bug 302](bug-302-downloads-from-a-hung-disk.md).
That copy was compared with the case independently, and is as strict. It runs without canaries; with them it passed once too.
