//! What gateways and the ledger exchange about answers. The crate `trust` says what it means.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{PublicKey, Signature};

/// Names one unbroken history of the ledger. Each restore from a backup draws a new one at random, since a
/// counter would repeat if one backup were restored twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Epoch(pub u32);

/// Where the ledger stands, as its leader tells those who hold a lease.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LedgerTime {
    /// Its present history.
    pub epoch: Epoch,
    /// Its own clock, by which answers expire. It runs only while there is a leader, and no date moves it.
    pub horizon_ms: u64,
}

/// An encoded `trust::Answers`, with a trusted node's signature. Anybody may deliver it, any number of times.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedAnswers {
    /// The node that signed.
    pub key: PublicKey,
    /// The very bytes that it signed, since one set of answers has several encodings.
    pub body: Bytes,
    /// On those bytes.
    pub signature: Signature,
}

/// Why an answer cannot be checked in full.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, thiserror::Error,
)]
pub enum CheckError {
    /// Its trail is no longer kept, or its volunteers need no longer hold it. That is final.
    #[error("this answer's tensors are no longer held; ask sooner after an answer")]
    TooOld,
    /// There is no auditor, or no room in the queue.
    #[error("no auditor is free for this check yet; try again shortly")]
    Unable,
    /// It is still being given.
    #[error("this answer has not ended; try again when it has")]
    NotEnded,
    /// It has passed, which counts once that is saved.
    #[error("the gateway cannot save this check's result yet; look the receipt up later")]
    Unsaved,
    /// What is missing is held only by volunteers that were gone before it began.
    #[error("a volunteer that holds part of this answer has gone; try again if it comes back")]
    Gone,
    /// A volunteer that had to hold a tensor showed nothing, and nobody else has it.
    #[error(
        "a volunteer has not shown its part of this answer, so it cannot be verified; try again later"
    )]
    NotShown,
}
