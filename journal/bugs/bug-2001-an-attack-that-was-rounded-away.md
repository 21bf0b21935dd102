# 2001. The attack `one-value` altered almost nothing

**Found by** an independent run of the drills.

**Seen.** In a pool of integers it altered 1 or 2 hops of 2,300, where 6% were asked for, and the drill called promise 2 broken.

**Cause.** Its push was sized by `fp32`'s bound, and rows there travel in eight bits. The test for that kind of pool was never true, since the class had been replaced a line earlier.

**Fix.** In such a pool, a push of one value that is meant to be beyond the bound is at least one step of the row. The new test found that `steer-one-value` had the same fault: it altered 0 sessions of 20.

**Test.** `in_a_pool_of_integers_every_attack_on_rows_alters_what_is_sent` in `crates/lab/tests/attacks.rs`, for all 19 attacks on rows.
