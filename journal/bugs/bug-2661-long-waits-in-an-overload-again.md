# Bug 2661: waits of over 30 s in an overload, perhaps again

**Found by** the author of 2278's fix. **Open, and not explained.**

**How it showed.** Under the load of `tests/test_overload.py`, on a machine at a load of 60 to 100, 8 of 9 runs had waits of over 30 s, up to 52 s. 862ecad8 beside it had none in 2 of 2.

**Cause.** Not known. The newer programs were built with less optimisation, and another test saw their gateways use 40% more CPU. Switching 2278's trials off changed nothing.
