# Bug 631: small auditors, full checks and look-backs were outside the limit on memory

**How it showed.** The fix of [bug 376](bug-376-audits-and-memory.md) left them out. A large gateway could fill a small auditor with jobs that wait, and 40 full checks and look-backs could be under way, whatever their size.

**Fix.** An auditor says in each answer to a ping what it has to spare, and a gateway goes by its share of the smallest if that is less than its own.
Full checks start only while those under way fit in half of that limit, and so do look-backs. Each user can always have one check, and there can always be one look-back.

**Tests.** `tests/test_audit_memory.py` with a small auditor, and `full_checks_and_look_backs_under_way_…` in `crates/dispatch/tests/gateway/long_audits.rs`.

**Cost.** None until memory is short. Then one small auditor slows every gateway's long requests, and a check that waits long may find its hops gone.

**Checked independently.** By reading, a check or look-back that finds its hops gone blames nobody: only a due audit reports silence, and a full check taints only if the hops had to be held at its start and at its end.
An auditor that was away still limited users: [bug 691](bug-691-an-absent-auditor-limited-users.md).
