# Bug K1: a taint under a key that the ledger did not list yet was lost

**Found by** the simulation (seed 85654), and then shown on real processes by an independent test of known bugs.

**How it showed.** An answer that was handed over as `tainted` read `unverified`, though a carrier had its record.

**Cause.** The table passed the record over, and the leader's answer never refused news of answers or counts. So every outbox took it for delivered. A node's own silence was deleted too, if it was refused under the node's own edition.

**Fix.** The leader refuses whatever its state does not show. A refused record waits if the editions differ, or if this node's present key signed it. Carried news of answers is signed anew by its carrier.

**Tests.** `a_carried_taint_waits_for_the_ledger_…` and `a_gateway_with_a_new_key_and_an_old_pool_file_…` in `crates/trust/tests/outbox/keeping.rs`; the invariant `saved_taints_are_shown`.

**Cost.** None. Copies that the table already covers no longer go into the log.
