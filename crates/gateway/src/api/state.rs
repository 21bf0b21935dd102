//! What all calls share, and the way in and out that both inference APIs take.

use std::{sync::Arc, time::Duration};

use axum::{
    extract::{Request, State},
    http::{HeaderMap, StatusCode, header},
};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use hearthmesh_dispatch::SessionError;
use hearthmesh_host::{
    Trusted, Witness,
    http::{Excess, Monitored, Problem, Registry, bearer},
    operator::Grant,
};
use hearthmesh_trust::Label;
use serde::Serialize;
use tokio::time::timeout;

use super::{
    admission::{Admission, Resource, Slot, Survey},
    body,
    feed::Feed,
    kept_responses::Store,
    look_up::LookUps,
    metrics::{self, Tally},
    offers::Offers,
    peers::{BEHIND, Peers},
    places::Places,
};
use crate::{answers::AnswerBook, core::Gateway, served::Served};

/// Every pool's model goes by this name.
pub const MODEL: &str = "hearthmesh";
/// The `served_by` of an answer whose place a canary took.
pub const BY_GATEWAY: &str = "gateway";
/// What a token or a row in `exact` is charged, in coarse ones.
pub const EXACT_PRICE: usize = 2;

const BODY_WAIT_MAX: Duration = Duration::from_secs(20);
const DISCARDED_READS_MAX: usize = 64;
const DISCARD_WAIT_MAX: Duration = Duration::from_secs(2);

pub struct Api {
    pub node: Trusted,
    pub core: Arc<Gateway>,
    pub book: Arc<AnswerBook>,
    pub admission: Arc<Admission>,
    pub feed: Arc<Feed>,
    pub peers: Arc<Peers>,
    pub taint_streams: Places,
    pub tally: Tally,
    pub offers: Offers,
    pub relays: Arc<super::relays::Relays>,
}

pub type Shared = State<Arc<Api>>;

impl Api {
    /// Stored responses are given `responses_bytes`.
    pub fn new(
        node: &Trusted,
        core: Arc<Gateway>,
        book: Arc<AnswerBook>,
        responses_bytes: u64,
    ) -> Arc<Self> {
        let survey = Survey::new(node, core.clone());
        let admission = Admission::new(node.model.language().is_some(), survey);
        let feed = Feed::new(core.clone(), book.clone(), Witness::new(&node.data_dir));
        let peers = Arc::new(Peers {
            core: core.clone(),
            book: book.clone(),
            keyring: node.keyring.clone(),
            feed: feed.clone(),
            admission: admission.clone(),
            usage_table: admission.usage.keep_in(&node.data_dir),
            responses: Store::new(node, book.clone(), responses_bytes),
            look_ups: LookUps::new(core.clone(), book.clone(), feed.clone()),
            run: rand::random(),
        });
        Arc::new(Self {
            node: node.clone(),
            core,
            book,
            admission,
            feed,
            peers,
            taint_streams: Places::default(),
            tally: Tally::new(),
            offers: Offers::new(node),
            relays: Arc::default(),
        })
    }

    /// Whether answers or findings cannot be saved.
    pub fn is_disk_failing(&self) -> bool {
        self.book.index.is_disk_failing() || self.core.ledger.courier.is_disk_failing()
    }

    pub fn caller<'a>(&self, headers: &'a HeaderMap) -> Result<Grant<'a>, Problem> {
        bearer(headers, &self.node.keyring)
    }

    /// Takes in a user's request for an answer, and gives its body, inflated if it was compressed.
    pub async fn receive(&self, request: Request, limit: usize) -> Result<(Slot, Bytes), Problem> {
        self.receive_light(request, limit, 1).await
    }

    /// The same for a call of which so `many` count as one towards its token's rate.
    pub async fn receive_light(
        &self,
        request: Request,
        limit: usize,
        many: u32,
    ) -> Result<(Slot, Bytes), Problem> {
        let (head, body) = request.into_parts();
        let mut grant = self.caller(&head.headers)?;
        grant.requests_per_s = grant.requests_per_s.saturating_mul(many);
        if grant.is_checked && self.node.model.language().is_none() {
            let why =
                "this token takes only checked answers, which only a language model's pool gives";
            return Err(Problem::new(StatusCode::FORBIDDEN, why));
        }
        let slot = match head.extensions.get() {
            Some(Excess) => Err(SessionError::Overloaded.into()),
            None => self.admission.open(&grant),
        };
        let slot = match slot {
            Ok(slot) => slot,
            Err(refusal) => {
                // A body left unread costs the connection, and a new one costs more than the reading.
                let pieces = body.into_data_stream().take(DISCARDED_READS_MAX);
                _ = timeout(DISCARD_WAIT_MAX, pieces.try_for_each(async |_| Ok(()))).await;
                return Err(refusal);
            }
        };

        let late = |_| Problem::new(StatusCode::REQUEST_TIMEOUT, "the body took too long to come");
        let read = body::read((body, head.headers.get(header::CONTENT_ENCODING)), limit, &slot);
        let body = timeout(BODY_WAIT_MAX, read).await.map_err(late)??;
        slot.release(&[Resource::BodyBytes]);
        Ok((slot, body))
    }
}

/// What a response says of its answer: the stand-in's `parameters`, a completion's `hearthmesh`.
#[derive(Serialize)]
pub struct About<'a> {
    integrity: Label,
    route: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    served_by: Option<&'static str>,
    pub receipt: &'a str,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    exact: bool,
}

impl<'a> About<'a> {
    /// To be taken just as the answer is handed over.
    pub async fn of(api: &Api, Served { entry, route, by_gateway, exact, .. }: &'a Served) -> Self {
        let integrity = api.core.hand_over(entry);
        let route = Vec::from_iter(route.iter().map(ToString::to_string)).join(",");
        let served_by = by_gateway.then_some(BY_GATEWAY);
        Self { integrity, route, served_by, receipt: &entry.id, exact: *exact }
    }
}

impl Monitored for Api {
    /// Losing the majority is no trouble here: inference goes on, so users should keep coming.
    fn trouble(&self) -> Option<&'static str> {
        if self.node.stop.is_retired() {
            return Some("this gateway's key is being replaced; start it again with its new one");
        }
        if self.node.stop.is_asked() {
            return Some("this gateway is stopping");
        }
        if self.peers.is_behind() {
            return Some(BEHIND);
        }
        if self.is_disk_failing() {
            return Some("its disk is full or hangs, so it answers but saves nothing");
        }
        if let Some(trouble) = hearthmesh_host::stage_files::trouble() {
            return Some(trouble);
        }
        self.core.at_work().contains(&0).then_some("some stage has no volunteer")
    }

    fn metrics(&self, registry: &mut Registry) {
        metrics::register(registry, &self.core, self.is_disk_failing(), &self.tally);
        self.admission.register(registry);
        self.relays.register(registry);
    }
}
