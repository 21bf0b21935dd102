# Bug 2067: a volunteer exited for good if its hours began while it was offline

**Found by** an independent test of the volunteer's program.

**How it showed.** It exited with "there is no route to the pool". So did any newcomer whose first call to the gateway failed.

**Cause.** Each step of joining had its own retries, or none, and took an unknown error for a final one.

**Fix.** [One loop](../one-loop-for-joining.md) places, fetches and finds the route, and takes an unknown error for a passing one.

**Test.** `test_it_waits_for_a_network_…` in `tests/test_home_lines.py`, and `test_it_joins_though_each_step_fails_once` in `tests/test_setbacks.py`.

**Cost.** A mistyped host or port is now tried for ever, with a warning.
