//! What a gateway's core is asked, and what it says of an answer and of itself.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use hearthmesh_dialects::{Declared, reach::Thread};
use hearthmesh_dispatch::Payload;
use hearthmesh_host::operator::UserId;
use hearthmesh_model::Tensor;
use hearthmesh_protocol::Name;
use hearthmesh_transport::Traffic;

use crate::answers::Entry;

/// Who sends a request, and how it is to be served.
#[derive(Clone, Copy, Debug)]
pub struct Caller {
    /// Whose answer it is.
    pub user: UserId,
    /// Every hop is to be in `exact`.
    pub exact: bool,
    /// The user reads the tokens as they come.
    pub streams: bool,
    /// The user waits for a full check, and is to be told its result.
    pub check: bool,
    /// Auditors compute it, and no volunteer hears of it.
    pub is_private: bool,
    /// Only requests with the same take over each other's caches, and so their routes.
    pub cache_key: u128,
    /// What it has declared as a prefix of its own.
    pub declared: Option<Declared>,
    /// When it began to wait for room, if that may have taken long.
    pub asked: Option<Instant>,
}

/// What one of an answer's choices follows.
pub(crate) struct Prompt {
    /// As the first stage takes it.
    pub rows: Tensor,
    pub tokens: Arc<[u32]>,
    pub thread: Thread,
}

impl From<Caller> for Payload {
    fn from(Caller { user, exact, streams, cache_key, .. }: Caller) -> Self {
        Self { user: Some(user.0), cache_key: cache_key as u64, exact, streams, ..Self::default() }
    }
}

/// How an answer was made.
#[derive(Debug)]
pub struct Served {
    /// Its line in the answer book.
    pub entry: Entry,
    /// All who served any of it, in the order in which they began to.
    pub route: Vec<Name>,
    /// The gateway computed some or all of it, while a canary took its place.
    pub by_gateway: bool,
    /// Whether every hop of it was in `exact`.
    pub exact: bool,
    /// The tokens of its prompt that volunteers had kept from an earlier turn.
    pub cached_tokens: u32,
}

/// How a gateway stands.
#[derive(Clone, Debug, Default)]
pub struct Health {
    /// Whether it holds a lease from a majority of verifiers.
    pub lease: bool,
    /// Auditors that are ready.
    pub auditors: usize,
    /// Whether answers go out unverified since nothing settles.
    pub is_held_up: bool,
    /// The age of the oldest attempt that is not finished.
    pub audit_lag: Duration,
    /// Volunteers that it could send work to now, by stage.
    pub reachable: Vec<usize>,
    /// Those in quarantine, each with its speed there as a share of its usual one.
    pub quarantined: Vec<(Name, f32)>,
    /// Batches that the ledger has yet to save.
    pub batches_waiting: usize,
}

/// Totals since the gateway started. For operators only.
#[derive(Clone, Copy, Debug, Default)]
pub struct Counters {
    /// Attempts sent, retries and canaries among them.
    pub attempts: u64,
    /// Those that took over from another in mid-answer.
    pub replays: u64,
    /// Those of them that began over 2 s after the last token.
    pub late_replays: u64,
    /// Those that ended as audited, and were then written off.
    pub written_off: u64,
    /// Sessions whose place a canary took.
    pub canaries: u64,
    /// Those that had to wait for the reference, which volunteers can notice.
    pub late_canaries: u64,
    /// Hops that volunteers signed for.
    pub hops_served: u64,
    /// Hops that auditors recomputed for this gateway.
    pub hops_recomputed: u64,
    /// Audits that are queued or running now.
    pub audits_pending: u64,
    /// What its links have carried.
    pub traffic: Traffic,
}
