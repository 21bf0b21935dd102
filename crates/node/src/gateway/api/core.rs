//! What the HTTP API needs of the gateway behind it.

use std::{sync::Arc, time::Duration};

use async_trait::async_trait;
use bytes::Bytes;
use hearthmesh_dispatch::Cargo;
pub use hearthmesh_dispatch::CheckError;
pub use hearthmesh_dispatch::SessionError as InferError;
use hearthmesh_model::Tensor;
use hearthmesh_protocol::{
    Name, PublicKey, Report, Roster,
    message::{Page, Unavailable},
};

use crate::{
    gateway::{answers::Entry, generator::Generator},
    operator::UserId,
};

/// The gateway's core. Any of these futures is dropped if its client goes away.
#[async_trait]
pub trait Core: Send + Sync + 'static {
    /// Sends `input` through the pool. It is F32, of the pool's width, with at most its rows, and
    /// within the range of every class.
    async fn infer(&self, caller: Caller, input: Tensor) -> Result<Answer, InferError>;

    /// Runs a language model's session for each of `generators`, from the rows of `prompt` until that
    /// one ends it, and replaces volunteers that are lost on the way. They make one answer. One that is
    /// cancelled after its first token is served as far as it got. Unlike the others, this future is to
    /// be run to its end.
    async fn generate(
        &self,
        caller: Caller,
        prompt: Tensor,
        generators: Vec<&mut dyn Generator>,
    ) -> Result<Served, InferError>;

    /// Starts to recompute every hop of the answer with this serial, which this incarnation gave.
    /// The outcome is a mark in the answer book, or a note there of why there is none.
    async fn check_in_full(&self, serial: u64) -> Result<(), CheckError>;

    /// The last stage's output for a session's `input`, by the reference alone. None with no auditor.
    async fn reference(&self, input: Tensor) -> Option<Tensor>;

    /// A linearizable read of a verifier's HTTP API, given as a path and a query.
    async fn read(&self, path: String) -> Result<Page, Unavailable>;

    /// Returns once the ledger has saved `report`.
    async fn submit(&self, report: Report) -> Result<(), Unavailable>;

    /// Has the gateway with this index run [`Api::reply`](super::Api::reply) on `question`.
    async fn ask_gateway(&self, gateway: u16, question: Bytes, limit: Duration) -> Option<Bytes>;

    /// The latest that it has. Called for each request.
    fn roster(&self) -> Arc<Roster>;

    /// How long the volunteer with this key has had its link to this gateway, if it has one.
    fn uptime(&self, volunteer: &PublicKey) -> Option<Duration>;

    /// How it stands now.
    fn health(&self) -> Health;

    /// What it has done since it started.
    fn counters(&self) -> Counters;
}

/// What a token or a row in `exact` is charged, in coarse ones.
pub const EXACT_PRICE: usize = 2;

/// Who sends a request, and how it is to be served.
#[derive(Clone, Copy, Debug)]
pub struct Caller {
    /// Whose answer it is.
    pub user: UserId,
    /// Every hop is to be in `exact`.
    pub exact: bool,
    /// The user reads the tokens as they come.
    pub streams: bool,
}

impl From<Caller> for Cargo {
    fn from(Caller { user, exact, streams }: Caller) -> Self {
        Self { user: Some(user.0), exact, streams, ..Self::default() }
    }
}

/// What a request came to.
#[derive(Clone, Debug)]
pub struct Answer {
    /// The last stage's output, finite, in any element.
    pub output: Tensor,
    /// Who made it, and how far to trust it.
    pub served: Served,
}

/// How an answer was made.
#[derive(Clone, Debug)]
pub struct Served {
    /// Its line in the answer book.
    pub entry: Entry,
    /// All who served any of it, in the order in which they began to.
    pub route: Vec<Name>,
    /// Whether all of it came back under live sampling.
    pub audited: bool,
    /// Whether every hop of it was in `exact`.
    pub exact: bool,
}

/// How a gateway stands.
#[derive(Clone, Debug, Default)]
pub struct Health {
    /// Whether it holds a lease from a majority of verifiers.
    pub lease: bool,
    /// Auditors that are ready.
    pub auditors: usize,
    /// The age of the oldest trip that is not finished.
    pub audit_lag: Duration,
    /// Volunteers that it could send work to now, by stage.
    pub reachable: Vec<usize>,
    /// Those in quarantine, each with its speed there as a share of its usual one.
    pub quarantined: Vec<(Name, f32)>,
    /// The sessions that they have KV caches for.
    pub sessions_max: usize,
    /// Batches that the ledger has yet to save.
    pub batches_waiting: usize,
}

/// Totals since the gateway started. For operators only.
#[derive(Clone, Copy, Debug, Default)]
pub struct Counters {
    /// Trips sent, retries and canaries among them.
    pub trips: u64,
    /// Injected canaries.
    pub canaries: u64,
    /// Hops that volunteers signed for.
    pub hops_served: u64,
    /// Hops that auditors recomputed for this gateway.
    pub hops_recomputed: u64,
    /// Audits that are queued or running now.
    pub audits_pending: u64,
    /// Over links.
    pub bytes_sent: u64,
    /// Over links.
    pub bytes_received: u64,
}
