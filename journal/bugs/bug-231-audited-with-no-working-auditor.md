# 231. Answers were `audited` while the only auditor was known to end no audit

**Seen.** The auditor hung, or no volunteer could dial it. A second after each audit was given up, answers were handed over as `audited` again, and turned `unverified` later.

**Cause.** An auditor was ready whenever it answered a ping.

**Fix.** One that has hung is ready again only once it ends a call that needs one of its threads. One that failed an audit since it reached no volunteer says that it is not ready, until a volunteer answers it.

**Test.** `test_no_answer_is_audited_while_the_only_auditor_is_known_to_end_no_audit`, with both faults.

**Cost.** None. Until the first audit fails nobody knows of the fault, and the answers of that time still turn `unverified` later.
