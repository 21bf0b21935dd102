# Bug 2011: a restore dropped the taints of a gateway whose key had been replaced

**Found by** an independent test of the operator's tools.

**How it showed.** After `rotate`, a clean machine and a restore, an answer that was proved wrong read `unverified`.

**Cause.** The table takes nothing from a stolen key, and a node signed only its own records anew.

**Fix.** A carrier signs the bad news as its own once the ledger or a peer refuses it. It took the record only while its pool file listed that key.

**Tests.** `a_carrier_gives_a_restored_ledger_the_taint_…` in `crates/trust/tests/outbox/keeping.rs`; the invariant `saved_taints_are_shown`, which no longer excuses stolen keys.

**Cost.** A false taint that a thief leaves at a carrier before that hears of the rotation now reaches the ledger. The thief could have committed it directly until then.
