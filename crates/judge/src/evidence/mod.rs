//! What a verdict rests on, and the file that carries it.
//!
//! A file is [`MAGIC`], the encoded [`Evidence`], and the authority's signature on both. The rows in
//! it are signed by the volunteer and can be recomputed by anyone. The authority vouches for the
//! rest: the count of hops among which the hits lie, that their inputs were near the reference's,
//! and what is only there to be plotted.
//!
//! A language model's rows are too large for that, and are named there by their hashes. The whole
//! file is then [`WITH_ATTACHMENTS`], the length of the signed part, that part, and those attachments.
//!
//! Invariant: the same evidence gives the same bytes on every replica.

mod check;
mod summary;

use std::mem::take;

use bytes::Bytes;
use hearthmesh_model::Class;
use hearthmesh_protocol::{
    Attachment, Audit, Cause, Exhibit, Identity, Name, PublicKey, Roster, Signature, VolunteerId,
    decode, digest_of, encode,
};
use serde::{Deserialize, Serialize};

pub use self::{
    check::BadEvidence,
    summary::{Step, Summary},
};
use crate::{Budget, Grounds, VerdictKind, hits::Run};

const MAGIC: &[u8] = b"hearthmesh evidence 2\n";
const WITH_ATTACHMENTS: &[u8] = b"hearthmesh evidence with attachments 1\n";
const CONTEXT: &str = "hearthmesh evidence";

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
}

/// The request that an exhibit was cut from.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Scene {
    time_ms: u64,
    is_canary: bool,
    route: Vec<Neighbour>,
}

/// One hop of that request.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Neighbour {
    /// Who served it.
    pub volunteer: Name,
    /// Its typical drift, if it was checked and is inside the bound. A hit of another volunteer
    /// looks like a hop that was not checked, since that case may still be open.
    pub level: Option<f32>,
}

impl Scene {
    pub fn of(audit: &Audit, roster: &Roster, time_ms: u64) -> Self {
        let route = audit.route.iter().filter_map(|volunteer| {
            let name = roster.members.get(volunteer)?.name;
            let finding = audit.findings.hops.iter().find(|hop| hop.stage == name.stage);
            let level = finding.and_then(|it| it.outcome.reading()).map(|reading| reading.level);
            Some(Neighbour { volunteer: name, level })
        });
        Self { time_ms, is_canary: audit.cause == Cause::Injected, route: route.collect() }
    }
}

impl Evidence {
    /// None unless the verdict blames.
    pub fn grounds(&self) -> Option<Grounds> {
        (self.kind == VerdictKind::Flagged).then(|| self.proof.grounds())
    }

    /// The evidence file, which `authority` signs.
    pub fn sign(&self, authority: &Identity) -> Bytes {
        let signed = [MAGIC, &encode(self)].concat();
        let Signature([r, s]) = authority.sign(&digest(&signed));
        [&signed[..], &r, &s].concat().into()
    }

    /// The start of the whole file whose `signed` part this is, and the attachments that follow it.
    pub fn start_of_file(
        signed: Bytes,
        authority: PublicKey,
    ) -> Result<(Bytes, Vec<Attachment>), BadEvidence> {
        let mut evidence = Self::open(&signed, authority)?;
        let attachments: Vec<_> =
            evidence.exhibits_mut().flat_map(|it| take(&mut it.attachments)).collect();
        let start = || [WITH_ATTACHMENTS, &(signed.len() as u64).to_le_bytes(), &signed].concat();
        Ok((if attachments.is_empty() { signed } else { start().into() }, attachments))
    }

    fn exhibits_mut(&mut self) -> impl Iterator<Item = &mut Exhibit> {
        self.proof.hits.iter_mut().map(|hit| &mut hit.exhibit)
    }

    fn open_with_attachments(file: &[u8], authority: PublicKey) -> Result<Self, BadEvidence> {
        let (length, mut rest) = file.split_first_chunk().ok_or(BadEvidence::NotEvidence)?;
        let signed = rest.split_off(..u64::from_le_bytes(*length) as usize);
        let mut evidence = Self::open_signed(signed.ok_or(BadEvidence::NotEvidence)?, authority)?;
        let is_whole =
            evidence.exhibits_mut().all(|it| it.attach(&mut rest).is_some()) && rest.is_empty();
        is_whole.then_some(evidence).ok_or(BadEvidence::NotEvidence)
    }

    /// Reads a file that `authority` signed. Only [`Evidence::check`] shows that it is true.
    pub fn open(file: &[u8], authority: PublicKey) -> Result<Self, BadEvidence> {
        match file.strip_prefix(WITH_ATTACHMENTS) {
            Some(file) => Self::open_with_attachments(file, authority),
            None => Self::open_signed(file, authority),
        }
    }

    fn open_signed(file: &[u8], authority: PublicKey) -> Result<Self, BadEvidence> {
        let (rest, s) = file.split_last_chunk().ok_or(BadEvidence::NotEvidence)?;
        let (signed, r) = rest.split_last_chunk().ok_or(BadEvidence::NotEvidence)?;
        let body = signed.strip_prefix(MAGIC).ok_or(BadEvidence::NotEvidence)?;
        let signature = Signature([*r, *s]);
        authority.verify(&digest(signed), &signature).map_err(|_| BadEvidence::Unsigned)?;
        decode(body).map_err(|_| BadEvidence::NotEvidence)
    }

    /// The logarithm of the e-value that convicts.
    fn threshold(&self) -> f64 {
        self.budget.for_hits(self.volunteer)
    }
}

fn digest(signed: &[u8]) -> [u8; 32] {
    digest_of(CONTEXT, blake3::hash(signed).as_bytes())
}
