# Bug 205: a revocation was confirmed, and not saved

**How it showed.** In a pool that nobody had joined yet, `revoke` said that the ledger had saved it, and `list` called the token good. Only a node that reported it again made up for that.

**Cause.** The leader puts a pool file that the ledger lacks into the same batch. The revocation was checked against the file before, or none, and left out. A new issuer's would go the same way.

**Fix.** As in [bug 200](bug-200-revocation-of-a-replaced-issuer.md): the verifier has checked it, and the ledger takes its word.

**Test.** `test_a_revocation_that_comes_with_…` in `tests/test_saved.py`.

**Cost.** None.
