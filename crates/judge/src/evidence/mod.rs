//! What a verdict rests on, and the file that carries it.
//!
//! A file is [`MAGIC`], a length, the encoded [`Evidence`], and the verifiers' signature on those. The rows in
//! it are signed by the volunteer and can be recomputed by anyone. The verifiers vouch for the
//! rest: the count of hops among which the hits lie, and what is only there to be plotted.
//!
//! A language model's rows are too large for that, and are named there by their hashes.
//! Those attachments follow the signature.
//!
//! Invariant: the same evidence gives the same bytes on every replica.

mod check;
mod summary;

use std::collections::BTreeSet;

use bytes::Bytes;
use hearthmesh_model::Class;
use hearthmesh_protocol::{
    Attachment, Identity, Name, Pool, PublicKey, Signature, VolunteerId, decode, digest_of, encode,
};
use serde::{Deserialize, Serialize};

pub use self::{
    check::BadEvidence,
    summary::{Step, Summary},
};
use crate::{Budget, Grounds, hits::Run};

const MAGIC: &[u8] = b"hearthmesh evidence 4\n";
/// In its place under a later key than the pool's first. That key follows, and the root's signature on it.
const ENDORSED_MAGIC: &[u8] = b"hearthmesh evidence 5\n";
const CONTEXT: &str = "hearthmesh evidence";

/// What a verdict says.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum VerdictKind {
    /// The volunteer is blamed. No other kind is blame.
    Flagged,
    /// It is in quarantine for what proves nothing against it.
    Stopped,
    /// It is one that was flagged on drift alone, whom the operator has invited back in `exact`.
    Readmitted,
}

/// The grounds of one verdict.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Evidence {
    pub(crate) kind: VerdictKind,
    pub(crate) budget: Budget,
    /// Its place in the order of enrolment, which fixes its share of the budget.
    pub(crate) volunteer: VolunteerId,
    pub(crate) name: Name,
    pub(crate) key: PublicKey,
    pub(crate) class: Class,
    pub(crate) time_ms: u64,
    pub(crate) clean_hops: u64,
    pub(crate) baseline: f32,
    pub(crate) history: Vec<f32>,
    /// Empty unless the verdict blames.
    pub(crate) proof: Run,
    /// The further names of its machine that signed some of those hits. If there are any, they follow the rest in the file.
    #[serde(skip)]
    pub(crate) other_stages: Vec<(Name, PublicKey)>,
}

impl Evidence {
    /// None unless the verdict blames.
    pub fn grounds(&self) -> Option<Grounds> {
        (self.kind == VerdictKind::Flagged).then(|| self.proof.grounds())
    }

    /// The name and key that the verdict is on, and then any others of that machine which signed some of its rows.
    pub fn accused(&self) -> Vec<(Name, PublicKey)> {
        [&[(self.name, self.key)], &self.other_stages[..]].concat()
    }

    /// The ids of the models that its rows are of. There are several if the pool's changed between two hits.
    pub fn models(&self) -> BTreeSet<[u8; 32]> {
        self.proof.hits.iter().map(|hit| hit.row_proof.hop.model).collect()
    }

    /// The evidence file, which the verifiers' shared `key` signs, less its attachments.
    pub fn sign(&self, key: &Identity) -> Bytes {
        self.sign_behind(MAGIC, key)
    }

    /// The same, in a form that any edition of this `pool` file will do for.
    pub fn sign_in(&self, pool: &Pool, key: &Identity) -> Bytes {
        match &pool.endorsement[..] {
            [] => self.sign(key),
            by_root => self.sign_behind(&[ENDORSED_MAGIC, &pool.evidence.0, by_root].concat(), key),
        }
    }

    fn sign_behind(&self, head: &[u8], key: &Identity) -> Bytes {
        let body = match &self.other_stages[..] {
            [] => encode(self),
            others => encode(&(self, others)),
        };
        let signed = [head, &(body.len() as u64).to_le_bytes(), &body].concat();
        let Signature([r, s]) = key.sign(&digest(&signed));
        [&signed[..], &r, &s].concat().into()
    }

    /// Those that it names, and has not been read with.
    pub fn attachments(&self) -> Vec<Attachment> {
        self.proof.hits.iter().flat_map(|hit| hit.row_proof.attachments.clone()).collect()
    }

    /// Reads a file that this `key` signed, with all of its attachments or none. Only
    /// [`Evidence::check`] shows that it is true.
    pub fn open(file: &[u8], key: PublicKey) -> Result<Self, BadEvidence> {
        let split = || {
            let headless = file.strip_prefix(MAGIC).or_else(|| Some(split_endorsed(file)?.2))?;
            let (length, rest) = headless.split_first_chunk()?;
            let (body, rest) = rest.split_at_checked(u64::from_le_bytes(*length) as usize)?;
            let (r, rest) = rest.split_first_chunk()?;
            let (s, rest) = rest.split_first_chunk()?;
            Some((
                &file[..file.len() - headless.len() + length.len() + body.len()],
                body,
                Signature([*r, *s]),
                rest,
            ))
        };
        let (signed, body, signature, mut rest) = split().ok_or(BadEvidence::NotEvidence)?;
        key.verify(&digest(signed), &signature).map_err(|_| BadEvidence::Unsigned)?;
        let of_machine = |_| decode(body).map(|(it, other_stages)| Self { other_stages, ..it });
        let mut evidence =
            decode(body).or_else(of_machine).map_err(|_| BadEvidence::NotEvidence)?;
        let mut hits = evidence.proof.hits.iter_mut();
        let is_whole = rest.is_empty()
            || hits.all(|hit| hit.row_proof.attach(&mut rest).is_some()) && rest.is_empty();
        is_whole.then_some(evidence).ok_or(BadEvidence::NotEvidence)
    }

    /// The same for a file that the verifiers of `pool` signed, with any key that they have had.
    pub fn open_in(file: &[u8], pool: &Pool) -> Result<Self, BadEvidence> {
        let endorsed = split_endorsed(file).filter(|(key, by, _)| pool.is_endorsed(*key, by));
        let keys = pool.evidence_keys().chain(endorsed.map(|(key, ..)| key));
        let mut opened = keys.map(|key| Self::open(file, key));
        let signed = opened.find(|it| !matches!(it, Err(BadEvidence::Unsigned)));
        signed.unwrap_or(Err(BadEvidence::Unsigned))
    }

    /// The logarithm of the e-value that convicts.
    fn threshold(&self) -> f64 {
        self.budget.for_hits(self.volunteer)
    }
}

/// The key and the endorsement at the head of a `file`, and the rest of it.
fn split_endorsed(file: &[u8]) -> Option<(PublicKey, Signature, &[u8])> {
    let (key, rest) = file.strip_prefix(ENDORSED_MAGIC)?.split_first_chunk()?;
    let (by_root, rest) = rest.split_at_checked(size_of::<Signature>())?;
    Some((PublicKey(*key), Signature::from_bytes(by_root)?, rest))
}

fn digest(signed: &[u8]) -> [u8; 32] {
    digest_of(CONTEXT, blake3::hash(signed).as_bytes())
}
