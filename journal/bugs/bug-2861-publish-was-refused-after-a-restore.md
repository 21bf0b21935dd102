# Bug 2861: after an upgrade and a restore, `publish` refused the true pool file

**Found by** an independent test of the operator's tools. The fix of [2442](bug-2442-an-edition-raised-by-hand.md) caused it.

**How it showed.** 20ced15e made a backup, and then an edition. After the upgrade came another. The verifiers were set up again with the backup and the pool file of its day.
The runbook's `publish` said that the pool had no edition 2. So a key that had been replaced as stolen read the ledger again.

**Cause.** A file that rests on editions of format 2 which the verifiers lack looks just like one whose number was raised by hand.

**Fix.** When the ledger of an upgraded pool saves an edition, the command notes the last number of format 2 in `upgraded-at-edition`, beside the pool file. A file with that number is not taken for a raised one.

**What is left.** An operator who has lost that note as well gets the refusal. It now says to start the verifiers from the file, which works.

**Test.** `test_a_restored_ledger_takes_a_published_file_…` in `tests/test_upgrade.py`.

**Cost.** One more file in the folder of an upgraded pool's operator.
