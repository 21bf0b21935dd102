# Bug 2009 and K16: a later turn at another gateway missed its taint

**Found by** an independent test of known bugs, while it tried K16, which came from a reading of the code.

**How it showed.** A later turn reused a spoilt turn's caches at another gateway, which was then restarted. A check tainted the first turn, and the later one stayed `audited`.

**Cause.** Only the taker's memory knew which answers stood on the caches. So a taint was lost if either gateway went before it had been told.

**Fix.** A moved turn names all gateways that have had its caches. The taker tells each of them of every answer that it makes on those, long before any taint. A giver taints those answers in the same step as its own, through its outbox, and names them in its rechecks.

**Tests.** `test_a_taint_reaches_a_later_turn_whose_gateway_has_restarted` in `tests/test_inherited_duties.py`.

**Cost.** Some 40 bytes between gateways for each later turn and each earlier move of its conversation.

**The other way** was to keep these links in the ledger. At 1,200 moves a second that is over 100 MB for each hour of the window.

## The rest: a link that is lost during the turn

The giver then never heard of the answer. Now the ledger stands in, only in that case. A giver taints a made-up answer that stands for the caches, together with its own. If the run that gave them has not confirmed an answer by the time it settles, its row names those caches. The ledger taints it once it has both, in either order.

**Tests.** `test_a_taint_reaches_a_later_turn_though_the_gateways_lose_their_link_…` in the same file; `crates/trust/tests/labels/moved_caches.rs`.

**Cost.** Rows have one more field in format 3, of some 16 bytes for each such answer until it expires.
