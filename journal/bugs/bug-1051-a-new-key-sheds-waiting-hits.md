# Bug 1051: after a restore, a cheater with a new key can shed its waiting hits

**How it shows.** Found by an independent tester. A cheater joins after the backup, while one gateway is down, and is caught at another in the outage. After the restore the first gateway starts first, and the cheater joins there with its invitation and a new key. No verdict follows.

**Cause.** The invitation is now bound to the new key, so the ledger refuses the lost binding, and drops the old key's hits.

**Fix.** The old key's binding comes with its hits. The ledger makes a member of that key too, puts both out without blame, and counts the hits against the key that signed them. See [naming volunteers by key](../naming-by-key.md).

**Tests.** `test_hits_that_waited_count_though_the_cheater_is_back_first_with_a_new_key` in `tests/test_restore.py`, and `two_keys_of_one_invitation_…` in `crates/judge/tests/judge/restores.rs`.
