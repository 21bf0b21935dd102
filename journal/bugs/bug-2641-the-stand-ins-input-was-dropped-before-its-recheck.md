# Bug 2641: the stand-in's input was dropped before its recheck

**Found by** an independent test of the fix of K12.

**How it showed.** An honest first and second stage of a busy pool lost power for 30 s. Both were published as `stopped`, and a right answer was tainted.

**Cause.** The gateway drops an attempt's tensors after 32 MiB of later ones. A language model's input comes back from its tokens, but the stand-in has none, so the pair had nothing to compute from.

**Fix.** The gateway keeps such an input from when its recheck is ordered.

**Test.** `test_nor_does_a_pair_of_the_stand_in_whose_gateway_has_dropped_its_tensors` in `tests/test_power_cuts.py`.

**Cost.** Up to 128 MiB at a gateway of the stand-in.
