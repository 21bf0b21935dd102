# Bug 56: unread replies filled the gateway

**How it showed.** A volunteer called `Leave` without end, and read the replies at 50 KB a second. The gateway grew by 1 GiB in 94 s.

**Cause.** Every link had the queue that is meant for auditors: 256 audits of the whole context. So did strangers' links, and volunteers' at an auditor.

**Fix.** Gateways and auditors *confine* a volunteer's link, which closes it at 16 unread replies. Beside those, a gateway queues at most 1 GiB of the jobs that the volunteer is dealt, and an auditor 1 MiB.
A stranger's link queues 16 KiB, at every role. A second hello on one link [closes it](bug-235-hellos-without-end.md); it used to undo a wish to leave, so the two in turn could flood the ledger.

**Tests.** `test_one_that_calls_and_does_not_read_loses_its_link` in `tests/test_hostile_volunteers.py`. In `crates/transport/tests/links/hostile.rs`:
`a_confined_peer_that_calls_and_does_not_read_loses_its_link` and `little_waits_for_a_stranger_or_a_confined_peer_however_large_the_node_s_queues`.

**Cost.** None.

**Checked independently.** A member that reads its replies could still [flood with hellos](bug-235-hellos-without-end.md).
