# Bug 2014: a gateway that lived through a restore showed another chain

**Found by** an independent test of labels.

**How it showed.** It listed the lost verdict 1, followed by the restored ledger's 2 and 3.

**Cause.** It asked only for what followed its count.

**Fix.** The reply has the ledger's hash at that count. If it differs, the gateway shows its checkpoint again. Verifiers that go on after that were restored, so it takes their chain whole; others stop. Summaries are kept by the hash of their evidence, and a stream that has sent a lost verdict ends.

**Tests.** `test_a_gateway_that_lives_through_a_restore_shows_the_restored_chain` in `tests/test_witness.py`.

**Cost.** One hash in each reply.
