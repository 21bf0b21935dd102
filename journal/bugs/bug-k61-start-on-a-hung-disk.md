# Bug K61: a gateway that started on a hung disk gave no reply

**Found by** an independent test of known bugs.

**How it showed.** Connections were refused for as long as the disk hung.

**Cause.** It opened its folder before its port, and nothing answered on that until all was read.

**Fix.** The port comes first. If the start takes over 8 s, every request gets a 503 that says why, until the gateway serves.

**Tests.** `test_a_node_that_starts_on_a_hung_disk_refuses_until_that_answers` in `tests/test_hung_disks.py`.

**Cost.** A user no longer waits out a slow start.

**The same elsewhere.** Auditors and verifiers had the fault too. Now no trusted node can be loaded without its port, and the test takes each role.
