//! The only way to show a node a token or an invitation, or to fetch what those open.
//!
//! Invariant: it is TLS, whatever the node's URL. A node with no certificate proves a key of the pool file.

use anyhow::{Context, Result, ensure};
use hearthmesh_protocol::{Peer, Pool, PublicKey, SignedPool, message::Refusal};
use ureq::Body;

use super::{Host, Resource, get, is_in_the_clear};

/// A way to a node on which nobody else can read.
#[derive(Clone)]
pub struct Channel {
    url: String,
    /// Unless it has a certificate, the node has to prove one of these.
    keys: Vec<PublicKey>,
    word: Option<String>,
}

impl Channel {
    /// To a node as the pool file lists it.
    pub fn to(node: &Peer) -> Self {
        Self::new(&node.url, vec![node.key])
    }

    /// To whichever gateway answers at `url`, of the pool with this `root`. Its public pool file names the keys,
    /// unless a later one is `held`. With no `root`, only a certificate or loopback can vouch for it. Blocks.
    pub fn to_gateway(url: &str, root: Option<PublicKey>, held: Option<&Pool>) -> Result<Self> {
        let mut channel = Self::new(url, Vec::new());
        if channel.has_certificate() {
            return Ok(channel);
        }
        ensure!(
            root.is_some() || !is_in_the_clear(url),
            "anybody could answer at {url}; give --pool the pool file, which has its gateways' keys"
        );
        let text = get(&format!("{}/v1/pool.toml", channel.url))?.read_to_string()?;
        let shown = SignedPool::try_from(text).context("it has sent no pool file")?;
        ensure!(root.is_none_or(|root| root == shown.root), Refusal::ForeignInvitation);
        let pool = held.filter(|it| it.is_later_than(&shown)).unwrap_or(&shown);
        channel.keys = pool.gateways.iter().map(|it| it.key).collect();
        Ok(channel)
    }

    fn new(url: &str, keys: Vec<PublicKey>) -> Self {
        Self { url: url.trim_end_matches('/').into(), keys, word: None }
    }

    /// The same, with `word` as the token of each call.
    pub fn showing(self, word: impl Into<String>) -> Self {
        Self { word: Some(word.into()), ..self }
    }

    /// To what lies under `path` there.
    pub fn at(&self, path: &str) -> Self {
        Self { url: format!("{}/{path}", self.url), ..self.clone() }
    }

    /// Where it leads.
    pub fn url(&self) -> &str {
        &self.url
    }

    /// The body of a successful `GET`.
    pub fn get(&self) -> Result<Body> {
        self.resource().get()
    }

    /// The reply to a successful `PUT` of `body`.
    pub fn put(&self, body: &[u8]) -> Result<Body> {
        self.resource().put(body)
    }

    /// What it leads to, for a download.
    pub fn resource(&self) -> Resource<'_> {
        let host = if self.has_certificate() { Host::Node } else { Host::KeyedNode(&self.keys) };
        Resource { url: &self.url, bearer: self.word.as_deref(), host }
    }

    fn has_certificate(&self) -> bool {
        self.url.starts_with("https:")
    }
}
