# Bug 2207: any role's retired key could sign receipts

**Found by** an independent check of clients' records.

**How it showed.** After `rotate auditor-0 --routine`, `receipt check` took a receipt that the auditor's old key had signed.

**Cause.** Every key in `routine_keys` passed for a gateway's.

**Fix.** Auditors' and verifiers' do not, and `rotate` now notes the latter in `former_verifiers`. An issuer's or a relay's key is no longer put on that list, since nothing that it vouched for rests on it.

**Tests.** The last in `crates/gateway/src/signed_receipt.rs`.

**Cost.** A field more in the pool file. A verifier's, issuer's or relay's key that an older release retired cannot be told from a gateway's; the operator can take it out of `routine_keys`.
