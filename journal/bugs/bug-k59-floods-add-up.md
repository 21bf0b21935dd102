# K59: in a crowd, floods add up (open)

**Found by** [an independent reading of the floor](../checking-the-floor-at-scale.md#what-one-user-can-cost-the-others).

**How it shows.** Among 4,000 users, one flood of 2,048 streams slows the others' floor 1.27 times, and sixteen 5.16 times.

**Cause.** One user may have more answers displaced at once the larger the crowd is, so that a busy one keeps up. Nothing limits the sum over such users.

**No fix was tried.** A smaller allowance would slow busy users again.

**Expected to fail.** `known_issue_k59_…` in `crates/dispatch/tests/floor/`, for [the present floor](../one-floor.md), where each user can raise K by one step. No test has the other half, one user's long prompts in a small pool.
