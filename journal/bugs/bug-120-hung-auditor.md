# 120. An auditor that hangs and answers pings

**Seen.** Found by looking for waits without a deadline. An auditor whose threads hang, as on a dead disk under its mapped weights, still answers pings. Its audits never ended, so every answer at every gateway
was `unverified` for good, though another auditor was idle, and `/v1/status` said `"auditing": true`.

**Fix.** An auditor that has a due audit and ends no call at all for 15 s, plus an allowance for the session's rows, loses its calls. It is then the last choice for five minutes.
A call that waits in a user's share fails after half an hour, and counts against no auditor.

**Test.** `test_an_auditor_that_answers_pings_and_ends_no_audit_loses_its_work_to_another`.

**Cost.** None while all is well. A hung auditor can cost `unverified` answers for as long as that deadline: minutes, on a large model.

**Checked independently.** On real processes, it broke in three ways: bugs [230](bug-230-second-opinion-from-a-hung-auditor.md), [231](bug-231-audited-with-no-working-auditor.md) and [232](bug-232-small-audits-hid-a-hang.md).
