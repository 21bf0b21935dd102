# Bug 2010: a flipped bit in a gateway's key file voided its receipts

**Found by** an independent test of earlier fixes.

**How it showed.** The gateway started, and gave 404 for every earlier receipt.

**Cause.** Nothing checked a role's shared secret, except at verifiers.

**Fix.** A key file with several secrets ends in a checksum, which older programs pass over. For older files, a node marks its own folder and its key's with the checksum at its first start, and refuses any other afterwards.

**Tests.** `tests/test_key_files.py`.

**Cost.** An old key file that is damaged before its first start on this release still passes. `rotate --routine` gives it a checksum.
