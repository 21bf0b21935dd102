# Bug 2500: after a taint, only a real conversation was sent again whole

**Found by** the author of the fix of K79.

**How it showed.** By reading. A tainted conversation's next turn got a new coin. A real one came again with the same start, and a canary's never did, so a cheater that had been hit learnt which it had been.

**Cause.** The search for an earlier turn passed over tainted ones, and with their caches went the memory of the coin.

**Fix.** A tainted turn is followed like one that is too old: the coin and the made-up tokens stay, and nobody's caches are used.

**Test.** `after_a_taint_a_canarys_conversation_is_sent_again_whole_as_a_real_one_is` in `crates/gateway/src/core/turns.rs`.

**Cost.** None. A turn that cannot move to another gateway, because it is tainted or too old, still gets a new coin there.

**Seen to fail** with the search passing over tainted turns again.

**Expected to fail.** `test_a_conversation_keeps_its_coin_at_another_gateway_…` in `tests/test_moved_turns.py` shows the new coin of a turn that is too old. Turns that are young enough to move kept theirs.
