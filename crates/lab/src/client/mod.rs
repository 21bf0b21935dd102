//! The pool as its users and readers see it: nothing but the public HTTP API.

mod checker;
mod failover;
pub mod load;
pub(crate) mod readers;
mod stream;
pub mod tokens;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::future::join_all;
use hearthmesh_model::{Element, Matrix, Tensor};
use hearthmesh_node::operator::{Credential, Grant, Rights, TokenKey};
use hearthmesh_protocol::{Name, Pool, PoolSecret};
use http_body_util::{BodyExt, Full};
use hyper::{Request, Response, header::AUTHORIZATION};
use hyper_util::{
    client::legacy::{self, connect::HttpConnector},
    rt::{TokioExecutor, TokioTimer},
};
use serde::{Deserialize, de::DeserializeOwned};
use serde_json::{Value, json};
use tokio::time::{sleep, timeout};

use crate::record::{Answer, Node, ReceiptStatus, Verdict};

const JSON_LENGTH: &str = "Inference-Header-Content-Length";
/// Longer than a replica looks for a majority before it refuses.
const READ_TIMEOUT: Duration = Duration::from_millis(2500);
/// Shorter than servers keep an idle connection.
const IDLE_TIMEOUT: Duration = Duration::from_secs(5);
/// The pause between two tries, while the pool is starting.
const RETRY: Duration = Duration::from_millis(50);
/// Scenarios make any one user as busy as they like.
const USER_REQUESTS_PER_S: u32 = 100_000;

/// Cheap to clone.
#[derive(Clone)]
pub struct Client {
    http: legacy::Client<HttpConnector, Full<Bytes>>,
    pool: Arc<Pool>,
    tokens: TokenKey,
    secret: PoolSecret,
}

/// What a user asks.
#[derive(Clone)]
enum Question {
    Rows(Rows),
    Text(stream::Completion),
}

/// The stand-in's input, as the body of a request in the binary tensor extension.
#[derive(Clone)]
struct Rows {
    body: Bytes,
    json_bytes: usize,
    exact: bool,
}

/// What a gateway says of an answer as it ends.
#[derive(Deserialize)]
struct Provenance {
    integrity: ReceiptStatus,
    route: String,
    receipt: String,
    #[serde(default)]
    exact: bool,
}

/// What a gateway says of an answer later.
#[derive(Deserialize)]
pub struct ReceiptPage {
    /// Whether to trust it.
    pub status: ReceiptStatus,
    /// Who served it.
    pub route: Vec<Name>,
}

/// Why a gateway gave no answer.
#[derive(Debug, thiserror::Error)]
enum NoAnswer {
    #[error("no connection: {0}")]
    Unreachable(String),
    #[error("{0}")]
    Refused(String),
}

impl Rows {
    fn new(x: &Matrix, exact: bool) -> Self {
        let raw = Tensor::round(x, Element::F32);
        let head = json!({
            "parameters": {"exact": exact},
            "inputs": [{"name": "x", "shape": [x.rows(), x.width()], "datatype": "FP32",
                        "parameters": {"binary_data_size": raw.bytes().len()}}],
            "outputs": [{"name": "y", "parameters": {"binary_data": true}}],
        });
        let head = head.to_string();
        Self { body: [head.as_bytes(), raw.bytes()].concat().into(), json_bytes: head.len(), exact }
    }

    fn values(&self) -> Bytes {
        self.body.slice(self.json_bytes..)
    }
}

impl Provenance {
    fn into_answer(self, asked_exact: bool) -> Result<Answer> {
        ensure!(self.exact || !asked_exact, "it was asked for in `exact`, and does not say so");
        let names: Option<_> = self.route.split(',').map(|name| name.parse().ok()).collect();
        let route = names.context("its route is garbled")?;
        let audited = self.integrity == ReceiptStatus::Audited;
        Ok(Answer { audited, route, receipt: self.receipt, exact: self.exact, ..Answer::default() })
    }
}

impl Client {
    /// The secret is for making tokens.
    pub fn new(pool: Arc<Pool>, secret: &PoolSecret) -> Self {
        let mut connector = HttpConnector::new();
        connector.set_nodelay(true);
        let mut http = legacy::Client::builder(TokioExecutor::new());
        http.pool_idle_timeout(IDLE_TIMEOUT).pool_timer(TokioTimer::new());
        Self {
            http: http.build(connector),
            pool,
            tokens: TokenKey::new(secret),
            secret: secret.clone(),
        }
    }

    /// The base of a node's HTTP API. A volunteer has none.
    pub fn url(&self, node: Node) -> Option<&str> {
        let peer = match node {
            Node::Verifier(index) => self.pool.verifiers.get(index),
            Node::Auditor(index) => self.pool.auditors.get(index),
            Node::Gateway(index) => self.pool.gateways.get(index),
            Node::Volunteer(_) => None,
        };
        peer.map(|peer| peer.url.trim_end_matches('/'))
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

    fn user_token(&self, user: u32) -> String {
        self.token(&format!("user-{user}"), 3 + u64::from(user), USER_REQUESTS_PER_S, Rights::User)
    }

    fn token(&self, user: &str, number: u64, requests_per_s: u32, rights: Rights) -> String {
        let serial = Credential::Token.serial(&self.secret, number);
        self.tokens
            .issue(Grant { user, serial, requests_per_s, tokens_per_min: 0, rights })
            .expect("a plain name")
    }

    /// The answer, not yet checked, and the bytes of its values if it is the stand-in's. `heard` is
    /// called as each token comes, and gives the time.
    async fn ask(
        &self,
        gateway: usize,
        user: u32,
        question: &Question,
        heard: impl Fn() -> f64,
    ) -> Result<(Answer, Bytes), NoAnswer> {
        match question {
            Question::Rows(rows) => self.infer(gateway, user, rows).await,
            Question::Text(asked) => {
                Ok((self.complete(gateway, user, asked, heard).await?, Bytes::new()))
            }
        }
    }

    async fn infer(
        &self,
        gateway: usize,
        user: u32,
        question: &Rows,
    ) -> Result<(Answer, Bytes), NoAnswer> {
        let url = self.url(Node::Gateway(gateway)).unwrap_or_default();
        let request = Request::post(format!("{url}/v2/models/hearthmesh/infer"))
            .header(AUTHORIZATION, format!("Bearer {}", self.user_token(user)))
            .header(JSON_LENGTH, question.json_bytes)
            .body(Full::new(question.body.clone()));
        let response = self.send(request).await;
        let response = response.map_err(|error| NoAnswer::Unreachable(format!("{error:#}")))?;
        read_answer(response, question.exact)
            .map_err(|error| NoAnswer::Refused(format!("{error:#}")))
    }

    /// Waits until every verifier and gateway serves verdicts.
    pub async fn ledger_is_readable(&self) {
        for node in self.ledger_nodes() {
            while self.verdicts(node).await.is_err() {
                sleep(RETRY).await;
            }
        }
    }

    /// All verdicts, in one read.
    pub async fn verdicts(&self, from: Node) -> Result<Vec<Verdict>> {
        #[derive(Deserialize)]
        struct Page {
            verdicts: Vec<Verdict>,
        }
        Ok(self.get_json::<Page>(from, "/v1/verdicts?after=0", None).await?.verdicts)
    }

    /// The evidence file of a verdict.
    pub async fn evidence(&self, from: Node, index: u64) -> Result<Bytes> {
        self.get(from, &format!("/v1/verdicts/{index}/evidence"), Some(self.operator_token())).await
    }

    /// What is known by now of one of `user`'s answers.
    pub async fn receipt(&self, gateway: usize, user: u32, id: &str) -> Result<ReceiptPage> {
        let (path, token) = (format!("/v1/receipts/{id}"), Some(self.user_token(user)));
        self.get_json(Node::Gateway(gateway), &path, token).await
    }

    /// A node's metrics. A label is part of the name.
    pub async fn metrics(&self, node: Node) -> Result<BTreeMap<String, f64>> {
        let page = self.get(node, "/metrics", Some(self.operator_token())).await?;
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
        let mut request = Request::get(format!("{}{path}", self.url(node).unwrap_or_default()));
        if let Some(token) = token {
            request = request.header(AUTHORIZATION, format!("Bearer {token}"));
        }
        let response = timeout(READ_TIMEOUT, self.send(request.body(Full::default()))).await??;
        successful(response).map(Response::into_body)
    }

    async fn send(
        &self,
        request: hyper::http::Result<Request<Full<Bytes>>>,
    ) -> Result<Response<Bytes>> {
        let (head, body) = self.http.request(request?).await?.into_parts();
        Ok(Response::from_parts(head, body.collect().await?.to_bytes()))
    }
}

fn successful(response: Response<Bytes>) -> Result<Response<Bytes>> {
    let (status, body) = (response.status(), response.body());
    ensure!(status.is_success(), "{status}: {:.200}", String::from_utf8_lossy(body));
    Ok(response)
}

fn read_answer(response: Response<Bytes>, asked_exact: bool) -> Result<(Answer, Bytes)> {
    #[derive(Deserialize)]
    struct Head {
        parameters: Provenance,
    }
    let (parts, body) = successful(response)?.into_parts();
    let json_bytes = parts.headers.get(JSON_LENGTH).context("the answer is not binary")?;
    let json_bytes: usize = json_bytes.to_str()?.parse()?;
    let head: Head = serde_json::from_slice(body.get(..json_bytes).context("it is cut short")?)?;
    Ok((head.parameters.into_answer(asked_exact)?, body.slice(json_bytes..)))
}
