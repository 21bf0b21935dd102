# Bug 2269: a restore revived a stolen issuer

**Found by** an independent test of restores.

**How it showed.** A node was taken out, `add-cell` filled its seat, the issuer was replaced, and an earlier backup was restored. Every node gave up its pool file for the backup's, and the old issuer's tokens worked again.

**Cause.** Each edition followed the one before, but the last did not follow the first: the rule compared the cells of seats, and a freed seat had gone to another cell.

**Fix.** The rule compares each key's role and cell. Two more ways to break the chain are closed: a key that went to another role and back, and one that was both listed and called replaced. Steps that format 2 allowed are not held against a later edition. The ledger now goes by the same rule as its nodes.
Its test also showed `add-cell` failing at the key file that the node had left in that seat. It now replaces such a file.

**Tests.** `an_edition_succeeds_all_that_came_before_it` in `crates/protocol/src/pool/succession.rs`, a seeded property, and `test_a_restore_revives_no_issuer_though_a_freed_seat_has_gone_to_another_cell` in `tests/test_admission.py`.

**Cost.** None.
