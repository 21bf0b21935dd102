# 220. An echo opened no case

**Seen** by reading the proof of promise 2. Assumption A5 says that after a drawn hit every hop is checked until 2,150 have been clean. A second hit on one KV cache, an echo, was dropped whole.
So a turn that took its cache early and stayed open past the end of the case could be drawn to no effect, and one that came late in a case did not lengthen it.
Gateways allow only 5 such turns, so this made a miss likelier than proved, and no more.

**Fix.** An echo opens or lengthens a case as any hit does. It is still no evidence.

**Test.** `an_echo_has_every_later_hop_checked_as_any_hit_does` in `crates/judge/tests/judge/hits.rs`.

**Cost.** After a flipped bit in a cache, an honest volunteer's case counts from the last spoilt turn, and not from the first.

**Checked independently.** By reading only; nothing was found.
