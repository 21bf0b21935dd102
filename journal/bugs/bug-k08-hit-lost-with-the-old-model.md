# Bug K8: a waiting hit was lost with the old model's folder and its auditors' keys

**Found by** a reading of the documents, and then shown on real processes by an independent test of known bugs.

**How it showed.** A hit waited through an outage. The model was changed, its folder removed, and both auditors' keys replaced as a routine. The hit never counted.

**Cause.** The ledger took no signature of a replaced key, and nobody could recompute the hit to sign it again.

**Fix.** A hit on a former model counts with the signatures of auditors whose keys were replaced as a routine. That is what `--routine` promises. Hits on the present model are still signed again.

**Tests.** `a_retired_auditors_hit_counts_only_on_a_former_model_…` in `crates/trust/tests/outbox/keys.rs`.

**Cost.** A thief with a gateway's key and such a retired key can make up hits on hops of a former model.

**What is left.** If the key was replaced as stolen and the model is gone, a true hit cannot be told from a made-up one, and is given up.
