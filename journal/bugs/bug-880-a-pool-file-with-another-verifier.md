# Bug 880: a pool file with one more verifier was taken

**How it showed.** Found by an independent tester. `hearthmesh publish` took a file with an extra verifier. Every node saved it, and each old verifier then failed at its next restart.

**Cause.** The number of verifiers is fixed when a pool is founded, and nothing held a new edition to that.

**Fix.** Such a file is no later edition (`Pool::succeeds`), so neither the ledger nor any running node takes it. `publish` and `rotate` say why, and change nothing.

**Test.** `test_a_verifier_cannot_be_added` in `tests/test_added_nodes.py`.

**Checked independently.** Files with more or fewer verifiers were refused, and replacing a verifier's key still works.
