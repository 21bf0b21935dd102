# K39: the secret that a role shares was never replaced

**Found by** an independent reading of the stated limits.

**How it showed.** After `rotate`, the new key file held the stolen one's second line. Its thief could still read receipts' ids, see which rows auditors watch, or sign a binding and so join or contest a member.

**Cause.** Each secret followed from the root key alone, and reached nodes only in their key files.

**Fix.** `rotate` without `--routine` gives the role a new secret. The pool file carries it, sealed by X25519 to each key of that role, so no other node needs a new file or a restart. The new secret opens the earlier ones.

- **Gateways.** A receipt names the secret of its id, so old ids stay good, and lists give the same ones.
- **Auditors.** They measure with the new secret, and still confirm a hit that has waited.
- **Verifiers.** All change their key of evidence at the entry that saves the edition. What the old key signed still counts if it comes from a listed node's outbox, which the thief no longer has. A stranger's binding has to bear the present key.

**Two histories.** A stranger shows a binding under a replaced key, and an invitation that is no longer good. It may be a member whom a restore has lost, or the thief. So such a binding counts only in a ledger that was restored from a backup older than that replacement, until the next one, and it contests nobody.

**What is left.** The gateways' old secret reads the ids from before, and makes up others like them, which changes no answer's label. The keys of turns' fingerprints and of auditors' batons still follow from the first secret, and are of no use without a listed key. With a listed key, an old key of evidence signs flags and bindings as the present one does.

**Tests.** `tests/test_thefts.py`, and `a_later_secret_opens_for_the_keys_of_its_role_and_for_no_other` in `crates/protocol/src/pool/secrets.rs`.

**Cost.** About 170 bytes of the pool file for each node of that role. Later evidence begins `hearthmesh evidence 5`, and carries its key with the root's signature, so that any edition will do for it. The watch list's headings are learned again. In an outage, an id that a gateway cannot read gets a 503 and not a 404.

**Expected to fail.** `known_issue_k39_…` in `crates/judge/tests/judge/admission.rs` shows that a restore from an older backup revives the verifiers' stolen secret.
