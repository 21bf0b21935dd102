# Bug 822: volunteers did not dial a new auditor

**How it showed.** Found by two independent testers, with no fault at all. They added an auditor, as the runbook advises. Once any one volunteer had restarted, the new auditor counted as ready,
and took all the others for withholders: right answers were tainted, and honest volunteers published as `stopped`.

**Cause.** A volunteer took new editions of the pool file, but dialled, and opened its hops to, only as many auditors as it had started with.

**Fix.** It dials every auditor's seat as soon as an edition has it (`keep_auditors` in `volunteer/membership.rs`), and `Keyring::seat` knows such a seat at once.
One that cannot reach the new auditor is covered by the fix of [821](bug-821-one-auditors-word-on-a-silence.md).

**Test.** `test_running_volunteers_open_their_hops_to_a_new_auditor` in `tests/test_added_nodes.py`.

**Checked independently.** Running volunteers dialled an added auditor, which alone had a cheater flagged after 51 requests, and nobody else.
