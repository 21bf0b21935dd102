# Bug K6: a silence was lost with its gateway's disk and key (partly fixed)

**Found by** a reading of the outbox.

**How it showed.** Carriers had the record, the ledger refused its signature, and the pair served no term.

**Cause.** The ledger took nothing from a replaced key, stolen or not.

**Fix.** It takes a finding without a hit from a gateway's key that was replaced with `--routine`, but not the counts of hops in it. At first it took those too, and a verifier's retired key as well. With any listed key to deliver them, either old key could then shield a cheater for good.

**Tests.** `a_silence_outlives_its_gateways_disk_and_key_…`, `a_retired_verifiers_key_…` and `a_retired_gateways_key_…` in `crates/trust/tests/outbox/keys.rs`.

**Cost.** Whoever has such a retired key, and a listed one to deliver with, can put volunteers in quarantine, or say that a missing hop has turned up. A stolen auditor's or gateway's key can do that alone. The retired key alone reaches nobody.

**That cannot be mended without losing the silence.** In one history a carrier took the record before the rotation, and was away until after it. In the other the carrier's thief has signed it since, with the retired key. The ledger gets the same bytes from the same node, and any date in them is the signer's own word. Promise 4 demands that the first counts. Whoever would rather lose it leaves out `--routine`.

**What is left.** After a theft, a record that the gateway signed cannot be told from one that the thief signed and gave to the same carriers. Both are refused. Hits are recomputed in either case, and stand among 2²⁰ hops.
