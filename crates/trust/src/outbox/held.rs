//! One record in an outbox, and what its kind means for its room and its life.

use std::collections::BTreeSet;

use bytes::Bytes;
use hearthmesh_protocol::{Ban, Flag, FromRun, Holder, Identity, Record, RecordId, encode};

use super::{Origin, Stored};
use crate::Answers;

#[derive(Debug)]
pub(super) struct Held {
    pub id: RecordId,
    pub stored: Stored,
    /// Without its pieces.
    pub record_bytes: usize,
    pub content: Content,
    /// The later volunteers that it names, each once.
    pub later: BTreeSet<Holder>,
    /// Whether a flag is known against one of them.
    pub is_blamed: bool,
    pub step: Step,
    /// The peers that have it on their disks.
    pub holders: BTreeSet<usize>,
    /// Those that will not take it.
    pub declined_by: BTreeSet<usize>,
    /// Whether the gateway that gave it is still there to see to its copies.
    pub is_spread_by_giver: bool,
    /// How often it has been given to a gateway for repair.
    pub repairs_asked: u32,
}

/// What a record tells of, as far as that decides who gets a copy and how long it is kept.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Content {
    Finding,
    Ban,
    /// Some answer is tainted.
    Taints,
    /// Volunteers who joined answers half way, or caches that answers stand on. Those answers have all expired by this
    /// time of the ledger.
    LaterVolunteers {
        expires_ms: u64,
    },
    /// Counts of hops, or news of answers that no restored ledger needs.
    Other,
}

/// What a waiting record needs next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Step {
    /// To be sent to the leader, from this time on.
    Delivery(u64),
    /// A gateway's [`Repair`](super::Repair), from this time on.
    Repair(u64),
}

/// A part of the outbox that no other can crowd out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Room {
    Own,
    Carried,
    /// Users decide how many of these there are.
    CarriedLaterVolunteers,
}

impl Room {
    pub fn bytes_max(self) -> usize {
        match self {
            // A few hits for each cheater wait here, and one in a long session takes many megabytes.
            Self::Own => 2 << 30,
            Self::Carried => 256 << 20,
            Self::CarriedLaterVolunteers => 128 << 20,
        }
    }
}

impl Held {
    /// One that is to be delivered from `due_ms` on.
    pub fn new(stored: Stored, due_ms: u64) -> Self {
        let record = &stored.parcel.record;
        let answers = match record {
            Record::Answers(signed) => Answers::unchecked(signed),
            _ => None,
        };
        let later = answers.iter().flat_map(|it| it.rows.moves()).flat_map(|(_, later)| later);
        Self {
            later: later.collect(),
            is_blamed: false,
            id: record.id(),
            record_bytes: encode(record).len(),
            content: Content::of(record),
            step: Step::Delivery(due_ms),
            holders: BTreeSet::new(),
            declined_by: BTreeSet::new(),
            is_spread_by_giver: false,
            repairs_asked: 0,
            stored,
        }
    }

    pub fn record(&self) -> &Record {
        &self.stored.parcel.record
    }

    pub fn has_hit(&self) -> bool {
        self.record().finding().is_some_and(|it| it.body.hits().next().is_some())
    }

    /// Takes in that this `flag` is known.
    pub fn heed(&mut self, flag: &Flag) {
        self.is_blamed |= self.later.iter().any(|it| flag.blames(it));
    }

    /// Whether some answer is tainted by it, as far as this node knows.
    pub fn taints(&self) -> bool {
        self.content == Content::Taints
            || self.is_blamed
            || matches!(self.record(), Record::Ban(Ban::Flag(_)))
    }

    pub fn is_of_later_volunteers(&self) -> bool {
        matches!(self.content, Content::LaterVolunteers { .. })
    }

    pub fn bytes(&self) -> usize {
        self.record_bytes + self.stored.parcel.pieces.iter().map(Bytes::len).sum::<usize>()
    }

    pub fn room(&self) -> Room {
        match self.stored.origin {
            Origin::Own => Room::Own,
            Origin::Carried if self.is_of_later_volunteers() => Room::CarriedLaterVolunteers,
            Origin::Carried => Room::Carried,
        }
    }
}

impl Content {
    fn of(record: &Record) -> Self {
        match record {
            Record::Finding(_) => Self::Finding,
            Record::Ban(_) => Self::Ban,
            Record::Counts(_) => Self::Other,
            Record::Answers(signed) => match Answers::unchecked(signed) {
                Some(it) if it.has_taint() => Self::Taints,
                Some(it)
                    if it.rows.moves().next().is_some() || it.rows.on_caches().next().is_some() =>
                {
                    Self::LaterVolunteers { expires_ms: it.expires_ms }
                }
                _ => Self::Other,
            },
        }
    }

    /// Whether a restored ledger needs it again.
    pub fn is_kept(self) -> bool {
        matches!(self, Self::Ban | Self::Taints | Self::LaterVolunteers { .. })
    }
}

/// The `record` under this `key`. It is the same if that has signed it already, or if it is a ban.
pub(super) fn signed_anew(record: &Record, key: &Identity) -> Record {
    match record {
        Record::Finding(it) => {
            Record::Finding(FromRun::sign(it.author, it.body.clone(), key).into())
        }
        Record::Counts(it) => Record::Counts(FromRun::sign(it.author, it.body.clone(), key)),
        Record::Answers(signed)
            if signed.key != key.public_key()
                && let Some(answers) = Answers::open(signed) =>
        {
            // The old key may have been stolen, so the new one vouches for none of its answers.
            Record::Answers(
                Answers::new(answers.run, answers.expires_ms, answers.rows.bad_news()).sign(key),
            )
        }
        Record::Answers(_) | Record::Ban(_) => record.clone(),
    }
}
