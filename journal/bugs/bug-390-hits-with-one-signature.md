# Bug 390: turning `two_auditors` on dropped hits

**How it showed.** The operator published `two_auditors = true` while one of two auditors was away. A cheater's hits, from just before or from afterwards, left the spool and never counted.

**Cause.** The ledger asks for two signatures at once, and a gateway only from its next start. [Bug 201](bug-201-hits-of-a-replaced-auditor.md)'s fix looked for signers who are no longer listed, and not for too few.

**Fix.** Before it sends a hit, a gateway counts its signatures as the ledger will, and gets those that are missing.

**Test.** `test_hits_with_one_signature_get_a_second_…` in `tests/test_outage.py`.

**Cost.** A gateway checks each hit's signatures. Such a hit waits for a second auditor, and that gateway's later reports with it. Until then, or until the gateway restarts, it can hold up settlement at all gateways.

**Checked independently.** In 30 s of that wait, every request was answered as `audited`, and the six wrong answers were then `tainted`. The verdict came once the auditor was back. This wait has no time limit.
