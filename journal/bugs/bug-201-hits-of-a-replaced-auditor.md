# Bug 201: replacing an auditor's key dropped a verdict

**How it showed.** A cheater earned its verdict in an outage. The only auditor's key was replaced before the verifiers came back, and the verdict never came.

**Cause.** The new pool file reaches the ledger ahead of the batches that wait. Their hits then bore no signature of a present auditor, and were left out.

**First fix, now deleted.** The old key counted for another hour. A gateway that stayed away longer lost its hits, and a thief had that hour too.

**Fix.** The gateway has a present auditor recompute each such hit from its row proof, and sign it again. A batch with hits says which edition of the pool file its signers were looked up in.
The ledger applies it only under that edition; otherwise the two swap pool files, and it is sent again. So no order of events drops a hit, and a replaced key counts for nothing at once.

**Test.** `…_outlives_the_key_of_its_auditor` in `tests/test_outage.py`, where either side may know of the new key first, and `a_hit_of_a_replaced_auditor_…` in `crates/judge/tests/judge/vetting.rs`.

**Cost.** Until an auditor with a listed key runs, such a hit waits, and so do that gateway's later reports, enrolments among them. A hit that the auditors refuse is given up, and logged.

**Checked independently.** It held on real processes with `two_auditors` and both keys replaced under a running gateway, which is now a test. By reading, signing again gives a thief no call that it did not have.
Two other ways lost hits: bugs [390](bug-390-hits-with-one-signature.md) and [391](bug-391-one-auditors-no.md). The changed tests ask for more than before, but for one thing: the verdict now waits for an auditor.
