# Bug 2442: in an upgraded pool, a raised `edition` skipped the rules of succession

**Found by** an independent test of the fix of bug 2269, which caused it.

**How it showed.** The first file to be published after an upgrade was an old copy whose number had been raised by hand. It undid a change of model.

**Cause.** Steps that format 2 took between two editions are held to fewer rules, and a raised number passed for such steps.

**Fix.** No command sends a file that this version has signed and that claims more editions of format 2 than the verifiers have, even one that was signed with `--offline`. At first that also refused an honest edition that 20ced15e had signed and never sent, as an independent test of upgrades found. A file that an earlier version signed is now sent, and `rotate` goes on from it once it has been.

**What is left.** Such a file is sent if an earlier version has signed it. A verifier that is started by hand from such a file takes it. It cannot tell that from a file whose editions its ledger has missed, as after a restore.

**Test.** `test_a_number_that_is_raised_by_hand_makes_no_file_a_later_one` in `tests/test_upgrade.py`.

**Cost.** None.

**Expected to fail.** `known_issue_2442_…` in `crates/protocol/src/pool/succession.rs`. No rule at a node can pass it: format 2 kept no lineage, so the very same file is an honest one if format 2 signed editions that moved the address back. [Bug 2861](bug-2861-publish-was-refused-after-a-restore.md) is what refusing such a file cost.
