# Bug 2077: one silent gateway delayed everybody's stream of taints

**Found by** an independent test of labels.

**How it showed.** While one gateway hung, a stream at another told of that one's own answers 3.2 to 5.4 s after the verdict.

**Cause.** The stream asked all gateways together, twice, and waited for the slowest each time.

**Fix.** It follows each gateway by itself.

**Tests.** `test_a_silent_gateway_does_not_delay_the_taints_of_another` in `tests/test_warnings.py`.

**Cost.** Past taints come in the order of their times only within each gateway. A plain list still waits for a silent gateway, since it has to say whether it is complete.
