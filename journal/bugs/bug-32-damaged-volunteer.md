# Bug 32: one flipped bit got an `exact` volunteer flagged

**How it showed.** A bit of a query matrix was flipped under a stock volunteer of Gemma 3. It signed wrong hops, and was flagged for good.

**Cause.** It watched its weights only through two rows with a known answer, and those do not depend on about 2% of the bits that matter.

**Fix.** The weights themselves are checked at each use, and the volunteer stops before it passes anything on ([bug 11](bug-11-damaged-head.md)). Stopping is no blame. The known rows stay, for a faulty processor.

**Tests.** `tests/test_damaged_weights.py`, and `a_bit_that_flips_in_any_tensor_in_memory_stops_whoever_uses_it`. They replace a test that flipped bits in the mapped file, and
expected a declined step: such a flip now changes nothing, which `nothing_that_befalls_a_file_reaches_a_node_that_has_read_it` shows.

**Checked independently.** The new tests flip more tensors than the old one, but left the known rows with no test. `a_pass_whose_known_rows_come_out_wrong_is_declined` is that test. See also bug [192](bug-192-whole-file-still-mapped.md).
