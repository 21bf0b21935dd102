# Bug 2005: `restore` took another pool's backup

**Found by** an independent test of the operator's tools.

**How it showed.** The foreign log was longer, so it overwrote the surviving verifier, and all showed a verdict on an honest volunteer.

**Cause.** Nothing compared a snapshot's or a log's root key with the pool file's.

**Fix.** `restore` compares it with the pool file, if it has one, and with the folder's mark. A verifier checks its snapshot and its log before any peer hears of them, since the command cannot always tell. A leader saves its first pool file within a second, so that even an unused ledger has a root. Every trusted node marks its folder with the root, and refuses another pool's: a foreign `revoked` would name this pool's founders.

**Tests.** `test_restore_refuses_another_pools_backup` and `test_a_verifier_refuses_another_pools_ledger_however_it_came` in `tests/test_backups.py`.

**Cost.** A new pool can no longer reuse an old one's data folders. A verifier decodes its log once more at each start.
