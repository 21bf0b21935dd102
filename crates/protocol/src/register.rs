//! Whose keys, invitations and tokens are good now. The ledger keeps it, as part of the roster. It
//! shows no case, so auditors and the relay follow it too.

mod stored;

use std::collections::{BTreeMap, BTreeSet};

use hearthmesh_model::Class;
use serde::{Deserialize, Serialize};

use crate::{
    Identity, Name, Pool, PublicKey, Rules, Signature, SignedPool, Terms, VolunteerId, digest_of,
};

const CONTEXT: &str = "hearthmesh revocation";

/// It only grows, with the invitations that are used and with revocations.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(from = "stored::Stored", into = "stored::Stored")]
pub struct Register {
    /// How many entries it has had.
    pub version: u64,
    /// The latest edition of the pool file.
    pub pool: Option<SignedPool>,
    /// Those of every edition so far.
    pub auditors_ever: BTreeSet<PublicKey>,
    /// Those that an earlier edition had, and that the latest does not name as such, since format 2 replaced them.
    pub unnamed_issuers: Vec<PublicKey>,
    /// From a restore until a verifier's key is next replaced as stolen.
    pub restored: Option<Restored>,
    /// The invitations that were used, by serial.
    pub bound: BTreeMap<u64, Binding>,
    /// What the operator has withdrawn.
    pub revoked: Revoked,
    /// The latest, unless a verifier is replaying an old log.
    pub rules: Rules,
}

/// Which of the verifiers' former keys may have signed bindings that only their volunteers still have.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Restored {
    /// So many had been replaced before the backup.
    pub(crate) evidence_keys_before: usize,
    /// Whether the next edition may be one from before the restore.
    pub(crate) is_catching_up: bool,
}

/// Revoked serials, each with the issuer's signature, which it takes to say so again.
pub type Revoked = BTreeMap<Serial, Signature>;

impl Register {
    /// Notes that it has come from a backup.
    pub fn handle_restore(&mut self) {
        let replaced = self.pool.as_ref().map_or(0, |it| it.former_evidence.len());
        let evidence_keys_before = self.restored.map_or(replaced, |it| it.evidence_keys_before);
        self.restored = Some(Restored { evidence_keys_before, is_catching_up: true });
    }

    /// Notes that the pool is back, so that any later edition is news.
    pub(crate) fn end_catching_up(&mut self) {
        self.restored.iter_mut().for_each(|it| it.is_catching_up = false);
    }

    /// All that can be given back to a ledger that has lost them.
    pub fn signed_bindings(&self) -> impl Iterator<Item = Binding> {
        self.bound.values().filter(|it| matches!(it.state, BindingState::Signed(_))).copied()
    }

    /// Whether a `binding` that some ledger once made would be news to this one.
    pub fn lacks(&self, binding: &Binding) -> bool {
        let present = self.bound.get(&binding.terms.serial);
        present.is_none_or(|it| it.key != binding.key && !it.is_contested())
    }
}

/// An invitation, and the one key that it is good for.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Binding {
    /// What it allows.
    pub terms: Terms,
    /// The first to use it.
    pub key: PublicKey,
    /// The latest member to hold it, who may have been forgotten.
    pub member: VolunteerId,
    /// That member's name.
    pub name: Name,
    /// The class that it joined in.
    pub class: Class,
    /// Whether it holds.
    pub state: BindingState,
}

/// How a [`Binding`] stands. Format 1 stored the first two as an `Option`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum BindingState {
    /// It has only just been made.
    Unsigned,
    /// By the verifiers. With this, anybody can give the binding back to a ledger that has lost it.
    Signed(Signature),
    /// The invitation was bound to another key too, across a restore. It is good for neither.
    Contested,
}

impl Binding {
    /// Signs with the pool's `evidence` key.
    pub fn signed(self, evidence: &Identity) -> Self {
        Self { state: BindingState::Signed(evidence.sign(&self.digest())), ..self }
    }

    /// Whether that key signed it.
    pub fn is_from(&self, evidence: PublicKey) -> bool {
        let BindingState::Signed(signature) = &self.state else { return false };
        evidence.verify(&self.digest(), signature).is_ok()
    }

    /// Whether its invitation is good for nobody.
    pub fn is_contested(&self) -> bool {
        self.state == BindingState::Contested
    }

    fn digest(&self) -> [u8; 32] {
        digest_of("hearthmesh binding", &Self { state: BindingState::Unsigned, ..*self })
    }
}

/// What can be revoked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Serial {
    /// A user's or an operator's.
    Token(u64),
    /// A volunteer's, used or not.
    Invitation(u64),
}

/// The operator's signed word to the ledger.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Notice {
    /// A new edition of the pool file.
    Pool(SignedPool),
    /// A revocation, with the issuer's signature.
    Revoke(Serial, Signature),
}

impl Notice {
    /// Withdraws `serial`, as the pool's `issuer`.
    pub fn revoke(serial: Serial, issuer: &Identity) -> Self {
        Self::Revoke(serial, issuer.sign(&digest_of(CONTEXT, &serial)))
    }

    /// Whether the key that `pool` lists for it signed it.
    pub fn is_from(&self, pool: &Pool) -> bool {
        match self {
            Self::Pool(next) => next.root == pool.root,
            Self::Revoke(serial, signature) => {
                Self::is_revocation_by(pool.issuer, *serial, signature)
            }
        }
    }

    /// Whether `signature` is that by which the holder of this `key` withdraws `serial`.
    pub fn is_revocation_by(key: PublicKey, serial: Serial, signature: &Signature) -> bool {
        key.verify(&digest_of(CONTEXT, &serial), signature).is_ok()
    }
}
