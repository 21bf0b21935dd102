//! The secrets that the nodes of one role share, and how they are replaced while those nodes run.
//!
//! A role's first secret is in its key files. Each later one comes in the pool file, sealed to every key that the role
//! then has, and opens those before it. All follow from the root key, which so can seal them to a new node.

use std::collections::BTreeMap;

use aws_lc_rs::{
    aead::{AES_256_GCM_SIV, Aad, LessSafeKey, Nonce, UnboundKey},
    digest::{SHA512, digest},
};
use curve25519_dalek::edwards::CompressedEdwardsY;
use serde::{Deserialize, Serialize};

use super::{Peer, Pool};
use crate::{Identity, PublicKey, Signature, digest_of};

const ENDORSEMENT_CONTEXT: &str = "hearthmesh later key of evidence";

/// What all nodes of one role must agree on in secret: gateways the key of receipts' ids, auditors
/// the seeds of shadows and sketches, and verifiers the key of evidence.
#[derive(Clone, derive_more::Debug)]
pub struct RoleSecret(#[debug(skip)] pub [u8; 32]);

/// What the pool file says of a role whose secret has been replaced.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LaterSecrets {
    /// The stolen key that each secret was made for, oldest first.
    after: Vec<PublicKey>,
    /// All before the latest, under that.
    earlier: Sealed,
    /// The latest, for each node.
    latest: BTreeMap<PublicKey, Sealed>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Sealed(#[serde(with = "hex")] Vec<u8>);

impl RoleSecret {
    /// That of a new pool's `role`, which is named as in the pool file.
    pub fn first(root: &Identity, role: &str) -> Self {
        Self(blake3::derive_key(&format!("hearthmesh {role}"), &root.seed()))
    }

    /// An independent key for each `purpose`.
    pub fn derive(&self, purpose: &str) -> [u8; 32] {
        blake3::derive_key(purpose, &self.0)
    }

    /// The verifiers' key for evidence.
    pub fn signer(&self) -> Identity {
        Identity::from_seed(self.derive("hearthmesh evidence"))
    }

    /// Encrypts and authenticates `plain`. It shows only whether two texts are the same.
    pub fn seal(&self, mut plain: Vec<u8>) -> Vec<u8> {
        let (key, nonce) = self.cipher();
        key.seal_in_place_append_tag(nonce, Aad::empty(), &mut plain).expect("it is under 64 GB");
        plain
    }

    /// None unless this secret has `sealed` it.
    pub fn open(&self, mut sealed: Vec<u8>) -> Option<Vec<u8>> {
        let (key, nonce) = self.cipher();
        let length = key.open_in_place(nonce, Aad::empty(), &mut sealed).ok()?.len();
        sealed.truncate(length);
        Some(sealed)
    }

    /// This mode is made to bear a nonce that repeats.
    fn cipher(&self) -> (LessSafeKey, Nonce) {
        let key = UnboundKey::new(&AES_256_GCM_SIV, &self.derive("hearthmesh sealing"));
        (LessSafeKey::new(key.expect("it has 32 bytes")), Nonce::assume_unique_for_key([0; 12]))
    }

    /// What only the holders of two keys know, by X25519. None if `other` is a key that nobody can hold.
    fn between(own: &Identity, other: PublicKey) -> Option<Self> {
        let point = CompressedEdwardsY(other.0).decompress().filter(|it| !it.is_small_order())?;
        let scalar = *digest(&SHA512, &own.seed()).as_ref().first_chunk()?;
        Some(Self(point.to_montgomery().mul_clamped(scalar).0))
    }
}

impl Pool {
    /// Gives a new secret to the role of the `node` whose earlier key was `stolen`.
    pub fn replace_secret(&mut self, root: &Identity, node: PublicKey, stolen: PublicKey) {
        // A secret follows from that key, so a second for the same would bring an earlier one back.
        let role = self.role_of(node).filter(|role| !self.stolen_from(role).contains(&stolen));
        let Some(role) = role else { return };
        self.secrets.entry(role.into()).or_default().after.push(stolen);
        if Peer::index_in(&self.verifiers, node).is_some() {
            let next = self.derive_secrets(root, role).1.signer().public_key();
            self.former_evidence.push(std::mem::replace(&mut self.evidence, next));
        }
    }

    /// The latest secret of the role of a `node` that it lists.
    pub fn secret_for(&self, root: &Identity, node: PublicKey) -> Option<RoleSecret> {
        Some(self.derive_secrets(root, self.role_of(node)?).1)
    }

    /// All that the role of `node` has had, oldest first. None if there was only one, or `node` is not listed.
    pub fn open_secrets(&self, node: &Identity) -> Option<Vec<RoleSecret>> {
        let LaterSecrets { earlier, latest, .. } =
            self.secrets.get(self.role_of(node.public_key())?)?;
        let sealed = latest.get(&node.public_key())?.0.clone();
        let latest =
            RoleSecret(RoleSecret::between(node, self.root)?.open(sealed)?.try_into().ok()?);
        let earlier = latest.open(earlier.0.clone())?;
        Some(earlier.as_chunks().0.iter().copied().map(RoleSecret).chain([latest]).collect())
    }

    /// How often the secret of the role of `node` has been replaced.
    pub fn secrets_replaced(&self, node: PublicKey) -> Option<usize> {
        Some(self.stolen_from(self.role_of(node)?).len())
    }

    /// The verifiers' shared key, and then those that they had before.
    pub fn evidence_keys(&self) -> impl Iterator<Item = PublicKey> {
        [self.evidence].into_iter().chain(self.former_evidence.iter().rev().copied())
    }

    /// Whether `signature` is the root's word that some edition has this `key` as its `evidence`.
    pub fn is_endorsed(&self, key: PublicKey, signature: &Signature) -> bool {
        self.root.verify(&digest_of(ENDORSEMENT_CONTEXT, &key), signature).is_ok()
    }

    /// Whether it has every secret of `earlier`, and an evidence key for each of the verifiers'.
    pub(super) fn keeps_secrets_of(&self, earlier: &Self) -> bool {
        let kept =
            self.former_evidence.get(earlier.former_evidence.len()).unwrap_or(&self.evidence);
        *kept == earlier.evidence
            && self.former_evidence.starts_with(&earlier.former_evidence)
            && self.former_evidence.len() == self.stolen_from("verifiers").len()
            && earlier
                .secrets
                .iter()
                .all(|(role, it)| self.stolen_from(role).starts_with(&it.after))
    }

    /// To the keys that it lists now, and to no others.
    pub(super) fn seal_secrets(&mut self, root: &Identity) {
        let sealed = self.roles().into_iter().filter_map(|(role, nodes)| {
            let after = self.secrets.get(role)?.after.clone();
            let (earlier, latest) = self.derive_secrets(root, role);
            let earlier = Sealed(latest.seal(earlier.iter().flat_map(|it| it.0).collect()));
            let seal_to = |node: &Peer| {
                Some((node.key, Sealed(RoleSecret::between(root, node.key)?.seal(latest.0.into()))))
            };
            let latest = nodes.iter().filter_map(seal_to).collect();
            Some((role.to_owned(), LaterSecrets { after, earlier, latest }))
        });
        self.secrets = sealed.collect();
        let by_root = root.sign(&digest_of(ENDORSEMENT_CONTEXT, &self.evidence));
        self.endorsement =
            if self.former_evidence.is_empty() { Vec::new() } else { by_root.0.concat() };
    }

    /// The earlier ones, and the latest.
    fn derive_secrets(&self, root: &Identity, role: &str) -> (Vec<RoleSecret>, RoleSecret) {
        let mut latest = RoleSecret::first(root, role);
        let replace = |stolen| {
            let next =
                blake3::derive_key(&format!("hearthmesh {role} after {stolen}"), &root.seed());
            std::mem::replace(&mut latest, RoleSecret(next))
        };
        (self.stolen_from(role).iter().map(replace).collect(), latest)
    }

    fn stolen_from(&self, role: &str) -> &[PublicKey] {
        self.secrets.get(role).map_or(&[], |it| &it.after)
    }

    fn role_of(&self, node: PublicKey) -> Option<&'static str> {
        let mut roles = self.roles().into_iter();
        roles.find(|(_, nodes)| Peer::index_in(nodes, node).is_some()).map(|(role, _)| role)
    }
}

#[cfg(test)]
mod tests {
    use super::{super::tests::signed, *};

    #[test]
    fn a_later_secret_opens_for_the_keys_of_its_role_and_for_no_other() {
        let [root, stays, stolen, heir, auditor] = [(); 5].map(|()| Identity::generate());
        let mut pool = Pool::clone(&signed(&root, 3).unwrap());
        // The last is a point of small order, with which everybody shares a secret.
        for (seat, key) in
            [stays.public_key(), stolen.public_key(), PublicKey([0; 32])].into_iter().enumerate()
        {
            pool.gateways[seat].key = key;
        }
        pool.auditors[0].key = auditor.public_key();
        pool.replace_secret(&root, stolen.public_key(), PublicKey([1; 32]));
        let before = pool.sign(&root).unwrap();
        let mut pool = Pool::clone(&before);
        pool.former_keys.push(std::mem::replace(&mut pool.gateways[1].key, heir.public_key()));
        pool.replace_secret(&root, heir.public_key(), stolen.public_key());
        let after = pool.sign(&root).unwrap();

        let opened = |pool: &Pool, node| {
            Vec::from_iter(pool.open_secrets(node).into_iter().flatten().map(|it| it.0))
        };
        let (known, all) = (opened(&before, &stolen), opened(&after, &heir));
        assert_eq!(known[0], RoleSecret::first(&root, "gateways").0);
        assert!(all[..2] == known && !known.contains(&all[2]) && opened(&after, &stays) == all);
        assert!(opened(&after, &stolen).is_empty() && opened(&after, &auditor).is_empty());
        assert_eq!(after.secrets["gateways"].latest.len(), 2);
        assert!(all.iter().all(|it| !after.text.contains(&hex::encode(it))));

        let undone = Pool { secrets: before.secrets.clone(), ..Pool::clone(&after) };
        assert!(after.succeeds(&before) && !undone.sign(&root).unwrap().succeeds(&after));
    }
}
