# Bug 620: the pace refused long prompts in a pool that had room

**How it showed.** One user sent two prompts of 4,000 tokens to an empty pool of the tiny model, whose gateway shared its core with busy processes. It got "the pool is overloaded", where 9d2a8b1 answered both.
On SmolLM2, four users had 15 of 313 requests refused.

**Cause.** The fix of [bug 461](bug-461-no-limit-on-the-paces-wait.md) refused whatever would wait too long, whatever the reason. A prompt of over 1,500 tokens of SmolLM2 was never served on a machine at under half of its best speed.
Any one user can load the machine, and so could have others refused.

**Fix.** The limit holds only in an overload: when sessions have made the common clock, or that user's own, over four times as slow in the last 25 s. The probes have no part in that, nor has the coin.
One user adds at most a half to the common clock's four. Outside an overload, a wait of over 10 s at the pace is not taken from the first step's time.

**Cost.** More is left of bug 461: outside an overload, a long prompt is served late.

**Tests.** `test_a_gateway_on_a_busy_machine_serves_a_users_long_prompts_late_and_refuses_none` in `tests/test_canaries.py`, and `neither_a_busy_machine_nor_one_users_flood_…` in `gateway/pace/mod.rs`.
The test of bug 461 there now begins with an overload.

**Checked independently.** Its test on real processes passed ten times of ten, five at once on busy cores. The changed test of bug 461 hid [bug 701](bug-701-a-sudden-crowd.md).
`tests/manual/late_canaries.py` fails on a refusal again, and has not been run since.
