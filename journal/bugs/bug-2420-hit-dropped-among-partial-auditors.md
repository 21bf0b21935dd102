# Bug 2420: with `--two-auditors` and `--stages`, a hit was dropped

**Found by** an independent test of the operator's tools.

**How it showed.** One full check in three of a wrong answer failed, each time that it was asked for, and the answer stayed `audited`.

**Cause.** A hit was confirmed by nobody who had done any part of its audit. If the stage's other holder had, nobody was left.

**Fix.** In such a pool only those who have signed that hit are passed over. Elsewhere one signature is enough for the ledger, so all finders still are, and the gateway stands in.

**Tests.** `test_an_auditor_that_did_another_part_…` in `tests/test_mixed_layouts.py`.

**Cost.** None.
