# Bug 303: `backup` replaced any file

**How it showed.** By reading. `hearthmesh backup issuer.key` replaced that key. After the ledger had lost verdicts, the daily backup replaced the only file that still held them.

**Cause.** It checked the new backup, and never looked at what it replaced. That is the kind of [bug 26](bug-26-files-replaced-or-half-written.md).

**Fix.** It replaces only a whole backup whose verdicts the new one begins with. Another file is in the way (exit code 2), and a ledger that lacks those verdicts raises an alarm (1).

**Test.** `a_backup_replaces_no_file_but_…` in `crates/lab/tests/ledger/operations.rs`.

**Cost.** The earlier backup is read once more. One that is damaged, or of an older format, has to be moved away by hand.

**Checked independently.** By reading, no fault was found. It compares verdicts alone, so a ledger that has lost only hits or revocations still replaces the file.
