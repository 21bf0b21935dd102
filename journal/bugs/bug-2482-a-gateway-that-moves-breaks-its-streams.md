# Bug 2482: a gateway that is given another port breaks its streams

**Who found it.** An independent test of the operator's tools.

**How it showed.** After `publish`, each open stream stalled for 24 s and ended with "some stage has no volunteer".

**Cause.** Volunteers closed a link at any change of its node's entry. They dialled the new port, where nothing listened until the gateway had drained, and the drain needed them. Auditors lost their volunteers in the same way.

**Fix.** A link goes at once only if the key or the cell has changed. For another address it stays until something listens there, and nothing at the old one. An independent test of the first fix showed that the second half is needed.

**Cost.** An old process that hangs and is left running can keep its volunteers for ten minutes.

**Test.** `test_a_gateway_that_is_given_another_port_finishes_its_streams_first` in `tests/test_draining.py`.
