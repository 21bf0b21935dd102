//! The calls that anybody with a token can make.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use futures::future::join_all;
use hearthmesh_host::{
    http::Channel,
    operator::{Grant, Rights},
};
use hearthmesh_protocol::{Identity, Name, Peer, Pool};
use http_body_util::{BodyExt, Full};
use hyper::{
    Request, Response, StatusCode,
    body::Incoming,
    header::{AUTHORIZATION, RETRY_AFTER},
    http::request::Builder,
};
use hyper_util::{
    client::legacy::{self, connect::HttpConnector},
    rt::{TokioExecutor, TokioTimer},
};
use serde::{Deserialize, de::DeserializeOwned};
use serde_json::Value;
use tokio::time::{sleep, timeout};

use crate::{
    record::{ReceiptStatus, Verdict},
    scenario::Node,
};

/// Longer than a replica looks for a majority before it refuses.
const READ_TIMEOUT: Duration = Duration::from_millis(2500);
/// Shorter than servers keep an idle connection.
const IDLE_TIMEOUT: Duration = Duration::from_secs(5);
/// The pause between two tries, while the pool is starting.
pub const RETRY: Duration = Duration::from_millis(50);
/// Scenarios make any one user as busy as they like.
const USER_REQUESTS_PER_S: u32 = 100_000;

/// Cheap to clone.
#[derive(Clone)]
pub struct Client {
    http: legacy::Client<HttpConnector, Full<Bytes>>,
    pool: Arc<Pool>,
    issuer: Identity,
}

/// What a gateway says of an answer later.
#[derive(Deserialize)]
pub struct ReceiptPage {
    /// Whether to trust it.
    pub status: ReceiptStatus,
    /// Who served it.
    pub route: Vec<Name>,
    /// Every hop was in `exact`.
    pub exact: bool,
    /// Present if the gateway computed it.
    pub served_by: Option<String>,
}

/// A response with any status but success.
#[derive(Debug, thiserror::Error)]
#[error("{status}: {body:.200}")]
pub(crate) struct Denied {
    status: StatusCode,
    has_retry_after: bool,
    body: String,
}

impl Denied {
    /// Whether it says that the pool is busy, and when to come back.
    pub fn is_refusal(&self) -> bool {
        let busy = [StatusCode::TOO_MANY_REQUESTS, StatusCode::SERVICE_UNAVAILABLE];
        self.has_retry_after && busy.contains(&self.status)
    }
}

impl Client {
    /// The issuer's key is for making tokens.
    pub fn new(pool: Arc<Pool>, issuer: &Identity) -> Self {
        let mut connector = HttpConnector::new();
        connector.set_nodelay(true);
        let mut http = legacy::Client::builder(TokioExecutor::new());
        http.pool_idle_timeout(IDLE_TIMEOUT).pool_timer(TokioTimer::new());
        Self { http: http.build(connector), pool, issuer: issuer.clone() }
    }

    /// The base of a node's HTTP API. A volunteer has none.
    pub fn url(&self, node: Node) -> Option<&str> {
        Some(self.peer(node)?.url.trim_end_matches('/'))
    }

    fn peer(&self, node: Node) -> Option<&Peer> {
        let (role, index) = node.seat()?;
        role.peers(&self.pool).get(index)
    }

    /// Every node that serves verdicts.
    pub fn ledger_nodes(&self) -> impl Iterator<Item = Node> + use<> {
        let verifiers = (0..self.pool.verifiers.len()).map(Node::Verifier);
        verifiers.chain(self.gateways())
    }

    /// Every gateway.
    pub fn gateways(&self) -> impl Iterator<Item = Node> + use<> {
        (0..self.pool.gateways.len()).map(Node::Gateway)
    }

    /// Every auditor.
    pub fn auditors(&self) -> impl Iterator<Item = Node> + use<> {
        (0..self.pool.auditors.len()).map(Node::Auditor)
    }

    /// A user's token with no rate limit.
    pub fn unlimited_token(&self) -> String {
        self.token("lab", 1, 0, Rights::User)
    }

    /// A token that sees metrics and open cases.
    pub fn operator_token(&self) -> String {
        self.token("operator", 2, 0, Rights::Operator)
    }

    pub(super) fn user_token(&self, user: u32) -> String {
        self.token(&format!("user-{user}"), 3 + u64::from(user), USER_REQUESTS_PER_S, Rights::User)
    }

    fn token(&self, user: &str, serial: u64, requests_per_s: u32, rights: Rights) -> String {
        let grant = Grant { requests_per_s, rights, ..Grant::unlimited(user, serial) };
        grant.sign(&self.issuer).expect("a plain name")
    }

    /// Waits until every verifier and gateway serves verdicts.
    pub async fn ledger_is_readable(&self) {
        for node in self.ledger_nodes() {
            while self.verdicts(node).await.is_err() {
                sleep(RETRY).await;
            }
        }
    }

    /// Whether `node` answers a balancer's probe in time.
    pub async fn is_alive(&self, node: Node) -> bool {
        self.get(node, "/healthz", None).await.is_ok()
    }

    /// All verdicts, in one read.
    pub async fn verdicts(&self, from: Node) -> Result<Vec<Verdict>> {
        #[derive(Deserialize)]
        struct Page {
            verdicts: Vec<Verdict>,
        }
        Ok(self.get_json::<Page>(from, "/v1/verdicts?after=0", None).await?.verdicts)
    }

    /// The evidence file of a verdict. As for `hearthmesh evidence fetch`, it may take any time, but not stall.
    pub async fn evidence(&self, from: Node, index: u64) -> Result<Bytes> {
        let peer = self.peer(from).context("a volunteer has no evidence")?;
        let node = Channel::to(peer).showing(self.operator_token());
        let file = node.at(&format!("v1/verdicts/{index}/evidence"));
        let read = move || anyhow::Ok(file.get()?.into_with_config().read_to_vec()?.into());
        tokio::task::spawn_blocking(read).await?
    }

    /// What is known by now of one of `user`'s answers.
    pub async fn receipt(&self, gateway: usize, user: u32, id: &str) -> Result<ReceiptPage> {
        let (path, token) = (format!("/v1/receipts/{id}"), Some(self.user_token(user)));
        self.get_json(Node::Gateway(gateway), &path, token).await
    }

    /// A node's metrics. A label is part of the name.
    pub async fn metrics(&self, node: Node) -> Result<BTreeMap<String, f64>> {
        let scraper = self.token("scraper", 2, 0, Rights::Metrics);
        let page = self.get(node, "/metrics", Some(scraper)).await?;
        let lines = str::from_utf8(&page)?.lines().filter_map(|line| line.split_once(' '));
        Ok(lines.filter_map(|(name, value)| Some((name.to_owned(), value.parse().ok()?))).collect())
    }

    /// The one of `verifiers` that says it leads, in the latest term.
    pub async fn leader_among(&self, verifiers: &[Node]) -> Option<Node> {
        let ask = async |node: &Node| {
            let status: Value = self.get_json(*node, "/v1/replica", None).await.ok()?;
            (status["phase"] == "leading").then_some((status["term"].as_u64(), *node))
        };
        join_all(verifiers.iter().map(ask)).await.into_iter().flatten().max().map(|it| it.1)
    }

    async fn get_json<T: DeserializeOwned>(
        &self,
        node: Node,
        path: &str,
        token: Option<String>,
    ) -> Result<T> {
        Ok(serde_json::from_slice(&self.get(node, path, token).await?)?)
    }

    async fn get(&self, node: Node, path: &str, token: Option<String>) -> Result<Bytes> {
        let request = Request::get(format!("{}{path}", self.url(node).unwrap_or_default()));
        let read = async {
            Ok(self.send(request, token, Bytes::new()).await?.collect().await?.to_bytes())
        };
        timeout(READ_TIMEOUT, read).await?
    }

    /// Any status but success is the error [`Denied`].
    pub(super) async fn send(
        &self,
        mut request: Builder,
        token: Option<String>,
        body: Bytes,
    ) -> Result<Response<Incoming>> {
        if let Some(token) = token {
            request = request.header(AUTHORIZATION, format!("Bearer {token}"));
        }
        let response =
            self.http.request(request.body(Full::new(body))?).await.context("no connection")?;
        let status = response.status();
        if !status.is_success() {
            let has_retry_after = response.headers().contains_key(RETRY_AFTER);
            let body = String::from_utf8_lossy(&response.collect().await?.to_bytes()).into();
            bail!(Denied { status, has_retry_after, body });
        }
        Ok(response)
    }
}
