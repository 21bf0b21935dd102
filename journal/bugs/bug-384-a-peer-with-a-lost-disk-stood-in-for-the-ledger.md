# Bug 384: a peer that had just lost its disk stood in for the ledger

**How it showed.** By an independent reading of the fix of [bug 282](bug-282-a-peer-that-missed-a-taint.md). If a gateway's question made its peer find its own book lost, the peer sent an empty page, and said that this was all that the ledger has.
A tainted answer could then read `unverified`, and not 503.

**Fix.** A page says so only if no loss has been found since the peer last heard the ledger.

**Test.** `a_gateway_that_has_just_found_its_disk_lost_…` in `crates/node/src/gateway/answers/tests.rs`.

**Checked independently.** `read_news` read whether it is informed just before the count of losses, so a loss noted between the two would have slipped by. The two are now swapped; no test can hit that window of a few instructions. No label went back in 28 rounds of `python tests/promises/labels.py SEED 420`, with seeds 451 and 452, which do not aim at this bug.

**Since then** [the rule for look-ups](../committed-labels.md) has taken the place of this fix, or of the part of it that decides what is shown. That entry says which tests took over.
