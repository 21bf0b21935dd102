# K40: hits lay unsealed in other nodes' outboxes

**Found by** an independent test of known bugs.

**How it showed.** In an outage, a copy of a gateway's folder held rows of conversations that only another gateway had served.

**Cause.** Format 2's outbox wrote each record as it was.

**Fix.** Every finding is sealed on disk with its node's role's first secret. That is in the key file, outside the folder, and outlasts `rotate`.

**What is left.** A node's folder together with a key file of its role opens them. They cannot be sealed to their owner alone, as in format 1, since a carrier delivers them and another gateway repairs them. Each role sees such rows in its work anyway.

**Test.** `test_no_outbox_shows_the_rows_of_a_hit_that_waits` in `tests/test_secrecy.py`.

**Cost.** One pass of AES over each finding.

**Expected to fail.** `known_issue_k40_…` in `crates/trust/tests/labels/known_issues.rs` shows that any trusted node's key taints any answer.
