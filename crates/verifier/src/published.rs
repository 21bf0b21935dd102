//! Verdicts and checkpoints as the public sees them. They hold all that it takes to recompute the
//! hash chain.

use bytes::Bytes;
use hearthmesh_judge::{Grounds, VerdictKind};
use hearthmesh_ledger::{Hash, Head, Record};
use hearthmesh_protocol::{Flag, Identity, Name, Peer, Pool, PublicKey, Signature, digest_of};
use serde::{Deserialize, Serialize};

/// What the judge decided.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Decision {
    /// What it says.
    pub kind: VerdictKind,
    /// Of whom.
    pub volunteer: Name,
    /// When, by the gateways' clocks, since 1970.
    pub time_ms: u64,
    /// The hits that it rests on, if it blames.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub grounds: Option<Grounds>,
    /// The name under which the volunteer was flagged, if it is readmitted.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub formerly: Option<Name>,
}

impl Decision {
    /// The bytes that the chain hashes: these fields in this order, as JSON without spaces.
    pub(super) fn body(&self) -> Bytes {
        serde_json::to_vec(self).expect("a decision is plain JSON").into()
    }
}

/// A saved verdict.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Verdict {
    /// Its place in the ledger, from 1.
    pub index: u64,
    /// What was decided.
    #[serde(flatten)]
    pub decision: Decision,
    /// The BLAKE3 hash of its evidence file; where that has attachments, of the part that names them.
    #[serde(with = "hex")]
    pub evidence_hash: Hash,
    /// The hash of the chain up to and including it.
    #[serde(with = "hex")]
    pub hash: Hash,
}

impl Verdict {
    pub(super) fn of(record: &Record) -> Self {
        let Record { index, ref body, evidence_hash, hash } = *record;
        let decision = serde_json::from_slice(body).expect("the state machine wrote this body");
        Self { index, decision, evidence_hash, hash }
    }

    pub(super) fn record(&self) -> Record {
        let Self { index, ref decision, evidence_hash, hash } = *self;
        Record { index, body: decision.body(), evidence_hash, hash }
    }
}

/// The answer to `GET /v1/verdicts`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Listing {
    /// In the ledger's order.
    pub verdicts: Vec<Verdict>,
}

/// The answer to a gateway that knows of so many verdicts.
#[derive(Serialize, Deserialize)]
pub struct News {
    /// The ledger's own hash of the last of those, if it has so many.
    pub follows: Option<Hash>,
    /// Those after it.
    pub verdicts: Vec<Verdict>,
    /// All flags, if there are such verdicts.
    pub flags: Vec<Flag>,
    /// How many answers an audit has ever tainted.
    pub taint_count: u64,
}

/// A verifier's signed word that the ledger begins with these verdicts. Two that disagree prove a
/// fork to anyone who has the pool file.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Checkpoint {
    /// How many verdicts were saved.
    pub count: u64,
    /// The last one's hash; zeros if there is none.
    #[serde(with = "hex")]
    pub hash: Hash,
    /// Who signed.
    pub verifier: PublicKey,
    #[serde(with = "hex")]
    signature: [u8; 64],
}

impl Checkpoint {
    pub(super) fn sign(Head { count, hash }: Head, pool: &Pool, verifier: &Identity) -> Self {
        let Signature(halves) = verifier.sign(&digest(Head { count, hash }, pool));
        let signature = halves.as_flattened().try_into().expect("two halves make a signature");
        Self { count, hash, verifier: verifier.public_key(), signature }
    }

    pub(super) fn head(&self) -> Head {
        Head { count: self.count, hash: self.hash }
    }

    /// Whether one of `pool`'s verifiers signed it.
    pub fn is_from(&self, pool: &Pool) -> bool {
        let signature = Signature::from_bytes(&self.signature).expect("there are 64");
        Peer::index_in(&pool.verifiers, self.verifier).is_some()
            && self.verifier.verify(&digest(self.head(), pool), &signature).is_ok()
    }
}

fn digest(head: Head, pool: &Pool) -> [u8; 32] {
    digest_of("hearthmesh checkpoint", &(pool.root, head))
}
