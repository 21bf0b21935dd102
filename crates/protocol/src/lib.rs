//! Identities, receipts, evidence and the messages between nodes.
//!
//! A gateway sends a [`Ticket`] along a [`Route`], and each volunteer adds a [`Receipt`] for its
//! [`Hop`]. An auditor turns the resulting [`Trail`] into [`Findings`], with an [`Exhibit`] for each
//! hit. Those reach the ledger in a [`Batch`], and the [`Roster`] comes back. [`message`] lists what
//! each role can be sent.

mod audit;
mod exhibit;
mod identity;
mod invitation;
pub mod message;
mod names;
mod pool;
mod receipt;
mod report;
mod roster;
mod settlement;

pub use audit::{Audit, Cause, DIVERGENCE_MAX, Finding, Findings, Outcome, Reading, SKETCH_LEN};
pub use exhibit::{Attachment, BadExhibit, Exhibit};
pub use identity::{Address, BadSignature, Identity, PublicKey, Signature};
pub use invitation::{BadInvitation, Invitation, Terms};
pub use names::{Name, PerStage, RequestId, Route, Stage, StageSet, VolunteerId};
pub use pool::{GATEWAYS_MAX, Peer, Pool, PoolError, PoolSecret, Relay, SignedPool};
pub use receipt::{
    CheckedReceipt, Digest, HOPS_KEPT, Hop, Receipt, RunningDigest, STEP_ROWS_MAX, SealKey,
    SealedTicket, Ticket, Trail, Waypoint,
};
pub use report::{Batch, BatchId, Enrolment, Report, Sequel};
pub use roster::{Change, Member, Orders, Roster, RosterUpdate, Standing};
pub use settlement::{Marks, Progress, Settled, Stamp};

use bytes::Bytes;
use serde::{Serialize, de::DeserializeOwned};

/// The bytes are not a message of the expected kind.
#[derive(Debug, thiserror::Error)]
#[error("malformed message: {0}")]
pub struct Malformed(#[from] postcard::Error);

/// The wire form of a message.
pub fn encode<T: Serialize + ?Sized>(message: &T) -> Bytes {
    // Sizing first saves regrowing a buffer around a large tensor.
    let size = postcard::serialize_with_flavor(message, postcard::ser_flavors::Size::default());
    let buffer = Vec::with_capacity(size.unwrap_or_default());
    postcard::to_extend(message, buffer).expect("every message type can be encoded").into()
}

/// Reads what [`encode`] wrote, and refuses anything after it.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Malformed> {
    match postcard::take_from_bytes(bytes)? {
        (message, []) => Ok(message),
        _ => Err(postcard::Error::DeserializeBadEncoding.into()),
    }
}

/// What gets signed for `statement`. Each kind of statement has its own `context`.
pub fn digest_of<T: Serialize + ?Sized>(context: &str, statement: &T) -> [u8; 32] {
    let bytes = postcard::to_extend(&(context, statement), Vec::with_capacity(512));
    blake3::hash(&bytes.expect("every statement can be encoded")).into()
}
