# Bug 2232: one start by mistake shut a folder's own pool out

**Found by** an independent test of the fix of bug 2005.

**How it showed.** Another pool's verifier refused the ledger in an unmarked folder, but had marked the folder as its own.

**Cause.** The fix of bug 2005 marked a folder before anything in it was read.

**Fix.** A node marks its folder once it has the ledger's pool file, which a verifier on a foreign ledger never gets.

**Tests.** `test_a_verifier_refuses_another_pools_ledger_however_it_came` in `tests/test_backups.py`.

**Cost.** None.
