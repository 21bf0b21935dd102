# Bug 350: a verifier says that it is ready without a majority

**How it showed.** In the record of seed 403 at 32fa79f, three verifiers were dead, and a fourth answered `/readyz` with 200 while it refused every read. That breaks S7.
Alone: kill three followers of five. The leader says 503 within 2 s, and the last follower says 200 to about three calls in four, for as long as it was watched (12 s).

**Cause.** `is_in_touch` in `crates/ledger` takes recent word from a leader for a majority. A leader that has lost its majority goes on being heard.

**Fix.** `/readyz` and the metric `ready` make a real read.

**Test.** `tests/test_readiness.py`.

**Cost.** Without a majority, those take a second to answer.

**Checked independently.** By reading, no fault was found.
