//! Records: what the ledger must learn whatever becomes of the node that found it out.
//!
//! Each is signed and stands alone. It names volunteers by their keys, since an id means something only in the
//! ledger that gave it out. So anybody may deliver one, in any order and any number of times.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    Attachment, Attestation, Audit, Ban, Binding, Finding, Identity, Outcome, Peer, Pool,
    PublicKey, Recheck, RequestId, RowProof, Signature, SignedAnswers, VolunteerId, digest_of,
    encode,
};

/// Above any record without its attachments.
const RECORD_BYTES_MAX: usize = 2 << 20;

/// One thing for the ledger.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Record {
    /// A hit, a silence or what came of one. It counts once.
    Finding(Box<FromRun<Found>>),
    /// How many hops a run has begun. The highest total counts.
    Counts(FromRun<Counts>),
    /// A flag or a revocation. All of them count.
    Ban(Ban),
    /// Bad news of some answers. All of it counts.
    Answers(SignedAnswers),
}

/// A hash of a [`Record`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RecordId(pub [u8; 32]);

/// A record, with the large proofs that it only names.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Parcel {
    /// What goes into the log.
    pub record: Record,
    /// One for each of its [attachments](Record::attachments), in their order.
    pub pieces: Vec<Bytes>,
}

/// The signed word of one run of a gateway.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FromRun<T> {
    /// Who says it, and when.
    pub author: Author,
    /// What it says.
    pub body: T,
    signature: Signature,
}

/// A run of a gateway, at some moment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Author {
    /// The gateway's index in the pool file.
    pub gateway: u16,
    /// Random for each of its starts.
    pub run: u64,
    /// By the gateway's clock, since 1970.
    pub time_ms: u64,
}

/// What a gateway can sign as a [`FromRun`].
pub trait Statement: Serialize {
    /// Keeps a signature on one kind from passing for another.
    const CONTEXT: &str;
}

/// Something that may count against volunteers.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Found {
    /// A run numbers its findings from 0.
    pub number: u64,
    /// Of the pool file in which its auditors were looked up. A ledger with an earlier one does not take it yet.
    pub edition: u64,
    /// Whom it is about: one for each stage of an audit, and otherwise just one. None where the run cannot tell.
    pub subjects: Vec<Option<Subject>>,
    /// What was seen of them.
    pub observation: Observation,
}

/// A volunteer, as a finding names it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Subject {
    /// Its node key.
    pub key: PublicKey,
    /// For a ledger that has lost it in a restore.
    pub binding: Option<Binding>,
    /// The hops that the run has begun there, if that is known.
    pub begun: Option<u64>,
}

/// The kinds of finding. Each means what the [`Report`](crate::Report) of the same name does.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Observation {
    /// An audit with a hit, a silence or a moved answer. The ids in its route are not read.
    Audit(Box<Audit>),
    /// The hop in this attempt has turned up.
    Shown(RequestId),
    /// A hop never will.
    Withheld,
    /// Its volunteer stays away.
    Absent,
    /// A draw can no longer be decided.
    Erased,
    /// The hops of a silence are to be asked for again. It has a subject for each stage, as an audit has.
    Recheck(Recheck),
    /// A hop of a wrong answer will never be shown.
    Spoilt,
}

/// A run's totals of hops begun, at some volunteers.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Counts(pub Vec<Total>);

/// The hops that one run has begun at one volunteer.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Total {
    /// Whose they are.
    pub tag: KeyTag,
    /// Where to look for that volunteer first.
    pub likely_id: VolunteerId,
    /// Since the run started.
    pub begun: u64,
}

/// Stands for a volunteer's key in the counts of one run, at a quarter of its size.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct KeyTag([u8; 8]);

impl KeyTag {
    /// The hash takes in the `run`, so that nobody can choose a key beforehand that has another's tag.
    pub fn new(run: u64, key: PublicKey) -> Self {
        let hash = blake3::keyed_hash(&key.0, &run.to_le_bytes());
        Self(std::array::from_fn(|at| hash.as_bytes()[at]))
    }
}

impl Statement for Found {
    const CONTEXT: &str = "hearthmesh record of a finding";
}

impl Statement for Counts {
    const CONTEXT: &str = "hearthmesh record of counts";
}

impl<T: Statement> FromRun<T> {
    /// Signs `body` with the `key` of the author's gateway.
    pub fn sign(author: Author, body: T, key: &Identity) -> Self {
        let signature = key.sign(&digest_of(T::CONTEXT, &(author, &body)));
        Self { author, body, signature }
    }

    /// Whether the key that `pool` lists for its gateway signed it.
    pub fn is_from(&self, pool: &Pool) -> bool {
        let digest = digest_of(T::CONTEXT, &(self.author, &self.body));
        let gateway = pool.gateways.get(usize::from(self.author.gateway));
        gateway.is_some_and(|it| it.key.verify(&digest, &self.signature).is_ok())
    }

    /// Whether a gateway's key signed it that `pool` has replaced as a routine.
    pub fn is_from_retired(&self, pool: &Pool) -> bool {
        let digest = digest_of(T::CONTEXT, &(self.author, &self.body));
        let mut retired = pool.routine_keys.iter().filter(|it| pool.is_retired_gateway(**it));
        usize::from(self.author.gateway) < pool.gateways.len()
            && retired.any(|key| key.verify(&digest, &self.signature).is_ok())
    }
}

impl Found {
    /// The audit, if it tells of one.
    pub fn audit(&self) -> Option<&Audit> {
        match &self.observation {
            Observation::Audit(audit) => Some(audit),
            _ => None,
        }
    }

    /// Its hits, each with its proof.
    pub fn hits(&self) -> impl Iterator<Item = (&Finding, &RowProof)> {
        let hops = self.audit().into_iter().flat_map(|it| &it.findings.hops);
        hops.filter_map(|hop| match &hop.outcome {
            Outcome::Beyond { row_proof, .. } => Some((hop, &**row_proof)),
            _ => None,
        })
    }

    /// Whether each of its hits [has retired auditors' signatures](Finding::is_attested_by_retired) that count.
    pub fn is_attested_by_retired(&self, pool: &Pool) -> bool {
        let signed = self.audit().map_or(&[][..], |it| &it.findings.attestations);
        self.hits().all(|(hit, _)| hit.is_attested_by_retired(pool, signed))
    }

    /// Whether enough of the auditors that `pool` lists have signed each of its hits.
    pub fn is_attested(&self, pool: &Pool) -> bool {
        let signed = self.audit().map_or(&[][..], |it| &it.findings.attestations);
        self.hits().all(|(hit, _)| hit.attested_by(pool, signed).len() >= pool.auditors_needed())
    }
}

impl Finding {
    /// Whether this is a hit on a former model, which enough auditors have `signed` whose keys were then replaced as a
    /// routine. The present ones may not have that model, and so cannot sign again.
    pub fn is_attested_by_retired(&self, pool: &Pool, signed: &[Attestation]) -> bool {
        let Outcome::Beyond { row_proof, .. } = &self.outcome else { return false };
        let hop = &row_proof.hop;
        let has_signed = |key: &&PublicKey| {
            let own = signed.iter().find(|it| (it.stage, it.auditor) == (self.stage, **key));
            own.is_some_and(|it| it.covers(self, hop.request, hop.volunteer))
        };
        let retired = pool.former_auditors.iter().filter(|key| pool.routine_keys.contains(key));
        hop.model != pool.model
            && pool.former_models.iter().any(|it| it.model == hop.model)
            && retired.filter(has_signed).count() >= pool.auditors_needed()
    }

    /// Those of `signed` that the ledger counts for this hit, each with its auditor's seat. Its proof must be detached.
    pub fn attested_by(&self, pool: &Pool, signed: &[Attestation]) -> Vec<(usize, Attestation)> {
        let Outcome::Beyond { row_proof, .. } = &self.outcome else { return Vec::new() };
        let of_seat = |(seat, auditor): (usize, &Peer)| {
            let own =
                signed.iter().find(|it| (it.stage, it.auditor) == (self.stage, auditor.key))?;
            own.covers(self, row_proof.hop.request, row_proof.hop.volunteer).then_some((seat, *own))
        };
        pool.auditors.iter().enumerate().filter_map(of_seat).collect()
    }
}

impl Record {
    /// Its name in an outbox.
    pub fn id(&self) -> RecordId {
        RecordId(digest_of("hearthmesh record", self))
    }

    /// The finding, if it is one.
    pub fn finding(&self) -> Option<&FromRun<Found>> {
        match self {
            Self::Finding(finding) => Some(finding),
            _ => None,
        }
    }

    /// The ban, if it is one.
    pub fn ban(&self) -> Option<&Ban> {
        match self {
            Self::Ban(ban) => Some(ban),
            _ => None,
        }
    }

    /// The pieces of proof that whoever takes it must be given too.
    pub fn attachments(&self) -> impl Iterator<Item = &Attachment> {
        let hits = self.finding().into_iter().flat_map(|it| it.body.hits());
        hits.flat_map(|(_, row_proof)| &row_proof.attachments)
    }

    /// Whether an honest node of `pool` could have made one of its shape. A thief's might otherwise be too large for
    /// any link, or name a stage that no auditor will ever answer for.
    pub fn fits(&self, pool: &Pool) -> bool {
        let mut hits = self.finding().into_iter().flat_map(|it| it.body.hits());
        let hit_fits = |(hit, row_proof): (&Finding, &RowProof)| {
            let attached: usize = row_proof.attachments.iter().map(|it| it.bytes as usize).sum();
            hit.stage == row_proof.hop.stage
                && hit.stage.position() < pool.stages
                && encode(hit).len() + attached <= pool.max_message_bytes(4)
        };
        encode(self).len() <= RECORD_BYTES_MAX && hits.all(hit_fits)
    }
}

impl Parcel {
    /// Signs a finding whose proofs are whole, and takes the large ones out of it.
    pub fn of_finding(author: Author, mut found: Found, key: &Identity) -> Self {
        let mut pieces = Vec::new();
        if let Observation::Audit(audit) = &mut found.observation {
            audit.row_proofs_mut().for_each(|row_proof| pieces.extend(row_proof.detach()));
        }
        Self { record: Record::Finding(FromRun::sign(author, found, key).into()), pieces }
    }

    /// Its finding with the proofs put back, if it has one and they are all there.
    pub fn whole_finding(&self) -> Option<Found> {
        let mut found = self.record.finding()?.body.clone();
        if let Observation::Audit(audit) = &mut found.observation {
            let all = self.pieces.concat();
            let rest = &mut &all[..];
            audit.row_proofs_mut().try_for_each(|row_proof| row_proof.attach(rest))?;
        }
        Some(found)
    }

    /// Each piece behind its hash.
    pub fn named_pieces(&self) -> impl Iterator<Item = ([u8; 32], &Bytes)> {
        self.record.attachments().map(|it| it.hash).zip(&self.pieces)
    }
}

impl From<Record> for Parcel {
    fn from(record: Record) -> Self {
        Self { record, pieces: Vec::new() }
    }
}

impl Audit {
    /// The row proofs of its hits.
    pub fn row_proofs_mut(&mut self) -> impl Iterator<Item = &mut RowProof> {
        self.findings.hops.iter_mut().filter_map(|hop| match &mut hop.outcome {
            Outcome::Beyond { row_proof, .. } => Some(&mut **row_proof),
            _ => None,
        })
    }
}
