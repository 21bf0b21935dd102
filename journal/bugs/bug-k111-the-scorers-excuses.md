# K109 and K111: lost attacks, and the scorer's wide excuses

**Who found them.** A reading of changed tests.

**K109.** Rotting hops, a twin under a cheater's key, a siege of the ports and accomplices that block the auditor are tested again, in `tests/test_attacks_on_the_wire.py`.

**K111.** Three excuses are narrower:

| it excused | it now excuses |
| --- | --- |
| `unverified` for `tainted` after any fault of a gateway that had no majority | only a lost disk, or a death before the gateway could write |
| the integers' token in any coarse answer | only in one that changed routes, was displaced, or met a volunteer in quarantine |
| every cell, while one had no auditor | only that cell |

The first and the last have planted histories in `crates/lab/src/checks/tests.rs`. The second has no test of its own.
