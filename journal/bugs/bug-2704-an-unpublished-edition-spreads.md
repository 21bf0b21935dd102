# Bug 2704: an edition that was never published spreads from one gateway

**Found by** an independent test of the fixes of 2483 and 2280. **Open, and not tried. Those fixes caused it.**

**How it showed.** A gateway was started from an edition that was signed with `--offline` and never published. After one verifier failed, the relay took that edition in 3 of 3 runs, and at times an auditor and the other gateway did. The verifiers never did.
Once, where the edition replaced their keys, the relay stopped and answers turned `unverified`.

**Cause, by reading.** Nodes that cannot read the ledger now ask gateways for a later pool file sooner.

It is kept, since the old bugs needed no mistake of the operator's.
