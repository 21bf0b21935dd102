# Bug 2844: a draw that is taken over loses the test of its answer

**Found by** reading. **Open, and not shown by any run or test.**

**How it would show.** A cheater moves an answer with hops that are each inside the bound. When it is asked to open them, it knocks out the gateway or the auditor. The answer turns `unverified`, and no sign is counted against its route. Its undrawn answers stay `audited`.

**Cause.** An auditor vouches for the hops that passed, even if the answer moved. An heir's audit, and one that is made again, set `answer: false`. So the draw closes with no erasure.

**A fix might be** to vouch for no hop of an answer that moved, and to have the heir test the answer and erase the draw if it has. An audit in parts needs more, since its earlier parts have vouched before the last one tests the answer.
