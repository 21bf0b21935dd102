# Bug 972: volunteers took a stray pool file, and kept it

**How it showed.** Found by an independent tester, in the fix of [bug 910](bug-910-an-unsaved-pool-file-stayed.md). In an outage an auditor started on a file that was made from an old copy, with a higher number.
Every volunteer took it from there, listed a replaced key again, and refused the pool's own file when the ledger was back.

**Cause.** That fix had volunteers go by the number alone, since those who tell them have a ledger. But a node tells them before it has heard from that.

**Fix.** A node says whether its file is the one that the ledger has saved, and tells again once it is. Volunteers then follow the same two rules as everybody else.

**Test.** `test_volunteers_refuse_a_stray_pool_file_and_give_one_up_for_the_ledgers` in `tests/test_operators_folder.py`.

**Cost.** One more kind of message.

**Checked independently.** Volunteers that were up to date refused a gateway's or an auditor's stray file. Those that were behind took it, and had the ledger's within 2 s of its return.
