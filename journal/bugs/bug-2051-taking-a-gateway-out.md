# Bug 2051: taking a gateway out of the pool file stopped the pool

**Found by** an independent test of the operator's tools.

**How it showed.** `publish` succeeded, and every later gateway then failed every request.

**Cause.** A seat is a place in the list. Verifiers and volunteers followed the new places, while each gateway, receipt and record kept the old.

**Fix.** An edition in which a key has another seat is refused, with the reason. The last gateway can still be taken out. See [the design](../editions.md).

**Tests.** `test_only_the_last_gateway_can_be_taken_out` and `test_nodes_that_start_from_a_refused_file_…` in `tests/test_editions.py`; `crates/protocol/src/pool/succession.rs`.

**Cost.** Retiring another machine takes a `rotate` more.
