# Bug 2232: one start by mistake shut a folder's own pool out

**Found by** an independent test of the fix of bug 2005.

**How it showed.** Another pool's verifier refused the ledger in an unmarked folder, but had marked the folder as its own.

**Cause.** The fix of bug 2005 marked a folder before anything in it was read.

**Fix.** A node marks its folder once it has the ledger's pool file, which a verifier on a foreign ledger never gets.

**Tests.** `test_a_verifier_refuses_another_pools_ledger_however_it_came` in `tests/test_backups.py`.

**Cost.** None.

**Gateways and auditors** still marked such a folder, since nothing in theirs need show whose it is. They now leave a folder of format 1 or 2 unmarked, and heed no revocation in an outbox that their own pool did not sign. So nothing refuses a start by mistake there, as under format 2. The test is `test_a_start_by_mistake_takes_no_folder_of_format_2_from_its_pool` in `tests/test_admission.py`.
