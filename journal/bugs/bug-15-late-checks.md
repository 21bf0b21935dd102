# Bug 15: a late check tainted an honest answer, and its reason was lost

**How it showed.** By reading: a check that came just as some volunteers had dropped the hop found a tensor missing, and tainted the answer. A failed check's reason was gone after a restart.

**Cause.** Whether volunteers still had to hold the hop was decided as the check began, though they may be asked much later. The reason was only in memory.

**Fix.** A missing tensor taints only if it had to be held until the check ended. The state of a check is in the answer's row, and a failure is synced before it is shown.

**Test.** `a_check_that_was_under_way_as_volunteers_dropped_the_hop_taints_nothing`, and `the_result_of_a_check_is_on_disk_before_it_is_shown` in `crates/node/src/gateway/answers/tests.rs`.

**Cost.** In a busy pool, two neighbours who both stall until the hop is too old make a check fail with that reason, where it would have tainted the answer.

**Checked independently.** Each of the two tests fails with its part of the fix taken out.
