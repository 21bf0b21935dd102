# 401. Repeated rechecks could fill the queue

**Seen** by reading the fix of [bug 36](bug-36-easy-quarantine.md), and then in a test of the dispatcher. A recheck is repeated whenever its pair has been down and is back. A few hostile pairs that kept doing so could hold all 512 places.
An honest pair that was only late then got no recheck, so its answer was tainted and it was stopped.

**Fix.** A recheck is repeated only while half of the places are free.

**Test.** `repeated_rechecks_leave_room_for_a_pair_that_is_only_late` in `crates/dispatch/tests/gateway/withholding.rs`.

**Checked independently.** By reading only, and nothing was found.
