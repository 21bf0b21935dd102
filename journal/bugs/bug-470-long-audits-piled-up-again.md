# Bug 470: one user's long audits could pile up again

**How it showed.** In virtual time, a user with 64 stalled audits sent long sessions in bursts. Each was `audited`, and added an audit. A full queue of audits holds up every user's requests.

**Cause.** [Bug 410](bug-410-a-hung-auditor-refused-long-requests.md)'s fix lets such a session start when nothing settles, and asked again at its end whether requests were waiting. If it lasted over a second, none was.

**Fix.** An attempt remembers that it started beyond its user's limit. If the user is still there when it ends, it is `unverified` before the draw.

**Test.** `a_user_that_goes_on_beside_its_stalled_audits_…` in `crates/dispatch/tests/gateway/long_audits.rs`.

**Cost.** None beyond that of bug 410.

**Checked independently,** by reading. No other way to pile audits up was found, but the wait held up other users: [bug 570](bug-570-one-users-wait-held-up-all.md).
