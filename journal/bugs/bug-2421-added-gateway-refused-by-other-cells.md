# Bug 2421: a gateway that was added to one cell was refused in the others

**Found by** an independent test of the operator's tools.

**How it showed.** It lacked their taints in lists and streams, and could pass on no check or `previous_response_id`.

**Cause.** A gateway admitted a later one only after a start, or if its whole cell was new. But only those of the newcomer's cell start again.

**Fix.** It admits every listed gateway of another cell at once.

**Tests.** `test_a_gateway_that_is_added_to_one_cell_…` in `tests/test_mixed_layouts.py`.

**Cost.** None.
