//! How records travel: to the ledger's leader, and to other trusted nodes that carry them there.
//!
//! Either way the sender first offers the records alone. It sends a piece of proof only if that is asked for, one to a
//! call, so that no call holds up a link for long and a second try goes on from the first.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Epoch, LedgerTime, Record, RecordId};

/// The reply to an offer of records.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Offered<T> {
    /// The pieces with these hashes have to come first.
    Lacks(Vec<[u8; 32]>),
    /// The records have been dealt with.
    Taken(T),
}

/// The leader's word that the log has all of some records that it is going to take.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Delivered {
    /// Those that its state does not show, since it does not take them as they are.
    pub refused: Vec<RecordId>,
    /// Of the pool file by which it has judged them.
    pub edition: u64,
    /// Of a roster that shows all that came of the others.
    pub roster_version: u64,
    /// Which ledger this is, and what has expired there. A new or restored one cannot say at first.
    pub ledger: Option<LedgerTime>,
}

/// A call from any trusted node's outbox to the leader. Each reply is a `Result<_, Unavailable>`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ToLeader {
    /// With the edition of the caller's pool file. Gives an `Offered<Delivered>`.
    /// With no record it only asks for the epoch.
    Deliver(Vec<Record>, u64),
    /// A piece that it lacks. Gives `()` once that is synced.
    Piece(Bytes),
    /// The caller's pool file. Gives an `Option<String>`: the leader's own, if that is later.
    Pool(String),
}

/// Names one process of a trusted node. It is random. Under another one, the node may have lost its disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeStart(pub u64);

/// A node's word that its disk has some records.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Carried {
    /// The word holds only for as long as this does.
    pub start: NodeStart,
    /// Those that it has not taken, since they do not count under its pool file.
    pub declined: Vec<RecordId>,
    /// Whether the ledger has all that taints an answer, and that this node should have delivered by now.
    pub is_clear: bool,
    /// In which epoch that is so, unless it keeps nothing for a restored ledger.
    pub delivered_in: Option<Epoch>,
}

/// A call from one trusted node's outbox to another's. Each reply is a `Result<_, Unavailable>`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ToOutbox {
    /// With the caller's start. Gives an `Offered<Carried>`, and `Taken` only once they are on its disk.
    /// With no record it only asks for that node's start.
    Carry(NodeStart, Vec<Record>),
    /// A piece that it lacks. Gives `()`.
    Piece(Bytes),
    /// From a gateway. Gives an `Option<Bytes>`: the piece with this number, of the copies of its spool that
    /// format 1 left here.
    Format1Piece(u32),
    /// That gateway has saved all of those. Gives `()`.
    Format1Imported,
    /// From a lone gateway, for a verifier's copy of one of its tables. `host::copies` has the call and its reply.
    Copies(Bytes),
}
