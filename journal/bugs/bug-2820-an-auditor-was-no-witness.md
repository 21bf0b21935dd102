# Bug 2820: the ledger forgot a verdict that a running auditor knew of

**Found by** an independent test of the histories that we said cannot be told apart.

**How it showed.** Three of five verifiers saved a flag. Two of them and the gateway went back whole, and the third stayed down. The other four then showed no verdict, and the cheater got work again (2 of 2 runs).

**Cause.** Only gateways showed checkpoints. The auditor had the signed flag, but an outbox sends that again only after a restore.

**Fix.** Auditors keep and show the newest checkpoint, with the code that gateways use. That is the only path which they may read at a verifier.

**Tests.** `test_an_auditor_is_a_witness_too_until_a_restore` in `tests/test_witness.py`. The other tests there now stop the auditor, so that they still show the gateway's part.

**Cost.** One read of the ledger each second for each auditor, and one small file. An auditor's stolen key now stops the ledger together with a verifier's, as a gateway's does.

**What is left.** The verifiers answer until they are shown the checkpoint, which takes about a second. The relay is no witness, since it has no folder.
