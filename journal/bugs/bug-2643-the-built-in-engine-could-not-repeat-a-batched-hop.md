# Bug 2643: the built-in engine could not repeat a hop that was computed in a batch

**Found by** an independent test of the fix of K12.

**How it showed.** Two stock coarse volunteers on processors lost power while five users asked, and came back unchanged. Both were published as `stopped`. With one user they never were.

**Cause.** ggml has one product for a lone row and another for several, and a third for eight or more in its K types. They add up in different orders. So a token's bits depended on who else was in its batch, and a lost hop is computed again alone.

**Fix.** On a processor a row's product no longer depends on the other rows. A lone row is doubled where the two products differ, and K types always take the one for a lone row. A session's bits then depend on its steps no more than on its batch.

**Tests.** `a_row_has_the_same_product_whatever_rows_come_with_it` in `crates/ggml/src/graph.rs`; `a_sessions_bits_depend_neither_on_its_batch_nor_on_its_steps` in `crates/engine/tests/language/builtin.rs`.

**Cost.** On one thread, for a matrix of 4,096 by 4,096: a lone row in `fp32`, `fp16` or `bf16` takes 1.6 to 1.7 times as long, and 128 rows in `Q4_K` 1.3 times and in `Q6_K` 1.8 times. The products with `Q4_0`, `Q4_1` and `Q8_0` are as they were, and so is `exact`.

**What is left.** A GPU's products, and any `--backend`, may still depend on the batch. The rule for arm64 follows ggml's source, and has not been run.
