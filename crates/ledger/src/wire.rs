//! What replicas say to each other. Encoded with postcard.

use bytes::Bytes;
use openraft::raft::{
    AppendEntriesRequest, StreamAppendResult, TransferLeaderRequest, TransferLeaderResponse,
    VoteRequest, VoteResponse,
};
use serde::{Deserialize, Serialize};

use crate::{
    Hash, Head, Pin, Record,
    raft::{LeaderId, LogId, SnapshotMeta, Types, Vote},
    rejoin::{self, Incarnations},
    storage::Lineage,
};

/// Entries and snapshots travel in pieces of about this size. One command, or one verdict with its
/// evidence, is never split.
pub const PIECE_BYTES: usize = 256 << 10;

/// What a replica holds, in Raft's terms.
pub type Testimony = rejoin::Testimony<LeaderId, Option<LogId>>;

/// Every request and reply says whose lives its sender knows of.
#[derive(Debug, Serialize, Deserialize)]
pub struct Stamped<T> {
    /// Read after the message was made, so that it is never older than the promise it carries.
    pub known: Incarnations,
    /// A chain that the sender of a request holds: the one that the receiver has pinned, or its own.
    pub holds: Head,
    /// The request or reply.
    pub message: T,
}

impl<T: Serialize + for<'de> Deserialize<'de>> Stamped<T> {
    /// The bytes to send.
    pub fn encode(&self) -> Bytes {
        postcard::to_stdvec(self).expect("every message can be encoded").into()
    }

    /// The message in `bytes`, if they hold one.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        postcard::from_bytes(bytes).ok()
    }
}

/// A call from one replica to another.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request {
    /// "I have started again: remember that, and show me what you hold."
    Testify,
    /// Raft: would you vote for me?
    PreVote(VoteRequest<Types>),
    /// Raft: vote for me.
    Vote(VoteRequest<Types>),
    /// Raft: entries, or a heartbeat.
    Append(AppendEntriesRequest<Types>),
    /// Ahead of a snapshot: the next verdicts with their evidence, or none to ask which are next.
    Verdicts(Vec<(Record, Bytes)>),
    /// A piece of a snapshot, once the verdicts that it covers are across.
    Snapshot(Piece),
    /// To the leader: how much must I have applied for a read that has begun to be current?
    ReadPoint,
    /// Keep this attachment.
    Attach(Bytes),
    /// Raft: the leader is about to stop, and names its heir.
    HandOver(TransferLeaderRequest<Types>),
}

/// Part of the machine's state.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Piece {
    /// The sending leader.
    pub vote: Vote,
    /// Where in the log the snapshot was taken.
    pub meta: SnapshotMeta,
    /// The verdicts that it covers.
    pub head: Head,
    /// How many bytes of the state come before this piece.
    pub offset: usize,
    /// The piece.
    pub bytes: Bytes,
    /// Whether the state ends here.
    pub is_last: bool,
    /// With the last piece: the attachments that the snapshot names.
    pub attachments: Vec<Hash>,
    /// With the last piece: the entries that it stands for.
    pub lineage: Lineage,
}

/// The answer to a [`Request`].
#[derive(Debug, Serialize, Deserialize)]
pub enum Reply {
    /// The replica cannot take part now, or the request made no sense.
    Refused,
    /// To `Testify`.
    Testimony(Testimony),
    /// To `PreVote` and `Vote`.
    Vote(VoteResponse<Types>),
    /// To `Append`.
    Append(StreamAppendResult<Types>),
    /// To `Verdicts`: how many verdicts are on this disk.
    Stored(u64),
    /// To `Attach`, and to a piece of a snapshot other than the last.
    More,
    /// To the last piece: the replica's vote after installing the snapshot, or rejecting it.
    Installed(Vote),
    /// To `ReadPoint`: how many entries the leader had applied, and the chain that they made.
    ReadPoint(u64, Head),
    /// To `Append`, or to the last piece: nothing was done, for want of these attachments.
    Lacks(Vec<Hash>),
    /// To a candidate or a leader: nothing was done, and nothing will be until it says that it holds this.
    Pinned(Pin),
    /// To `HandOver`.
    HandOver(TransferLeaderResponse<Types>),
}
