# Bug K6: a silence was lost with its gateway's disk and key (partly fixed)

**Found by** a reading of the outbox.

**How it showed.** Carriers had the record, the ledger refused its signature, and the pair served no term.

**Cause.** The ledger took nothing from a replaced key, stolen or not.

**Fix.** It takes a finding without a hit from a key that was replaced with `--routine`, unless that was an auditor's. Such a finding has its run's counts at its volunteers.

**Tests.** `a_silence_outlives_its_gateways_disk_and_key_…` in `crates/trust/tests/outbox/keys.rs`.

**Cost.** Whoever has such a retired key, and any listed one to deliver with, can put volunteers in quarantine as a gateway's thief can.

**What is left.** After a theft, a record that the gateway signed cannot be told from one that the thief signed and gave to the same carriers. Both are refused. Hits are recomputed in either case, and stand among 2²⁰ hops.
