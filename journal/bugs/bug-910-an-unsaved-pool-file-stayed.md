# Bug 910: a verifier kept a pool file that the ledger never saved

**How it showed.** Found by an independent tester, in the fix of [bug 860](bug-860-an-old-pool-file-brought-a-key-back.md). A verifier missed a key's replacement, and in an outage took a file that was made from an old copy.
It then took no later edition, and once it led, the thief of the replaced key got a lease. Two operators who replaced keys at the same moment could do the same.

**Cause.** A node takes a file before the ledger has saved it. Since that fix, neither of two such files succeeded the other, and nothing chose between them.

**Fix.** The ledger's file beats any that does not succeed it.

**Test.** `test_the_ledgers_pool_file_beats_one_that_it_never_saved` in `tests/test_operators_folder.py`.

**Cost.** None.

**Checked independently.** Volunteers at first went by an edition's number alone, which was [bug 972](bug-972-volunteers-kept-a-stray-pool-file.md).
