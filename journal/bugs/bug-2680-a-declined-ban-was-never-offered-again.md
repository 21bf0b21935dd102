# Bug 2680: a ban that a node declined was never offered again

**Found by** the author of the fix of bug 2682, whose test it failed.

**How it showed.** A volunteer joined just after `rotate verifier-0`, and the auditor never got its binding. By the code the same held for a flag, for a new issuer's revocation, and for a taint under a gateway's new key. So fewer nodes could give them back after a restore.

**Cause.** An auditor hears of an edition up to 2 s after a gateway. Until then it declines what the new key has signed, and the gateway counted that as given.

**Fix.** What a node has declined goes with the gateway's regular call, once a second, until it is taken. Findings are not offered again, since no key decides whether they are carried.

**Tests.** `a_ban_that_a_node_has_declined_…` in `crates/trust/tests/outbox/keys.rs`, and `test_a_volunteer_with_a_pool_file_from_before_a_theft_…` in `tests/test_thefts.py`.

**Cost.** At most 64 KiB a second to a node that keeps declining.
