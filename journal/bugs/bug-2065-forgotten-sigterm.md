# Bug 2065: a draining gateway forgot its SIGTERM

**Found by** an independent test of the operator's tools.

**How it showed.** The new model arrived while it drained. It started afresh, and served on.

**Cause.** The restart never looked at the signal.

**Fix.** One function, `run_node`, now handles both, and a signal wins.

**Tests.** `test_a_gateway_finishes_its_streams_first_and_remembers_a_signal` in `tests/test_following_a_model.py`.

**Cost.** None.
