//! Asking a trusted role's HTTP API, or a hub of models, from commands that can block.
//!
//! Invariant: a token is sent only on a [`Channel`], or to a hub, and never in the clear.

mod channel;
mod keyed;

use std::{
    env, fs,
    io::{self, Read},
    net::IpAddr,
    sync::Once,
    thread::sleep,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use hearthmesh_protocol::PublicKey;
use ureq::{
    Agent, Body,
    config::RedirectAuthHeaders,
    http::{HeaderMap, Method, Request, Response, StatusCode, Uri},
    tls::{PemItem, RootCerts, TlsConfig, parse_pem},
    unversioned::{
        resolver::DefaultResolver,
        transport::{Connector, TcpConnector},
    },
};

pub use self::channel::Channel;
use self::keyed::KeyedConnector;

/// Longer than a gateway waits for the ledger, so that its own words come through.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(6);
/// A body may take any time, but not fall silent for this long.
const SILENCE_MAX: Duration = Duration::from_secs(15);
/// A mirror may fetch a file itself before it answers.
const HUB_TIMEOUT: Duration = Duration::from_secs(120);
/// A hub counts requests over this long, and then starts afresh.
const RATE_WINDOW_S: u64 = 300;
/// A hub may refuse to send more of a huge file at once.
const HUB_RANGE_BYTES: u64 = 1 << 30;
const RATE_WAITS_MAX: usize = 3;
const RANGE_TIMEOUT: Duration = Duration::from_secs(20);

/// A node's answer that is no success.
#[derive(Debug, thiserror::Error)]
#[error("{0}: {1:.300}")]
struct Refused(StatusCode, String);

/// Whether a call failed because its node cannot answer yet.
pub fn is_unavailable(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(Refused(StatusCode::SERVICE_UNAVAILABLE, _)))
}

/// Whether it failed because its node is finishing its work before it stops.
pub fn is_stopping(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(Refused(_, why)) if why.contains("is stopping"))
}

/// Whether a call failed because there is no such thing, or none for this caller.
pub fn is_forbidden(error: &anyhow::Error) -> bool {
    let codes = [StatusCode::UNAUTHORIZED, StatusCode::FORBIDDEN, StatusCode::NOT_FOUND];
    matches!(error.downcast_ref(), Some(Refused(code, _)) if codes.contains(code))
}

/// Whether plain HTTP to `url` would leave this machine.
pub fn is_in_the_clear(url: &str) -> bool {
    let is_loopback = |host: &str| {
        let address = host.trim_matches(['[', ']']).parse::<IpAddr>();
        host.eq_ignore_ascii_case("localhost") || address.is_ok_and(|it| it.is_loopback())
    };
    !url.starts_with("https:")
        && !url.parse::<Uri>().is_ok_and(|it| it.host().is_some_and(is_loopback))
}

/// The body of a successful `GET` of what anybody may see.
pub fn get(url: &str) -> Result<Body> {
    Resource::public(url).get()
}

/// The same for a `PUT` of such a `body`.
pub fn put(url: &str, body: &[u8]) -> Result<Body> {
    Resource::public(url).put(body)
}

/// Who is asked.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Host<'a> {
    /// One of the pool's nodes.
    Node,
    /// One that has no certificate, and is sent nothing until it has proved one of these keys.
    KeyedNode(&'a [PublicKey]),
    /// A site that publishes models. It is reached through the machine's proxy, if there is one.
    Hub,
}

/// Something to ask for.
#[derive(Clone, Copy)]
pub struct Resource<'a> {
    url: &'a str,
    bearer: Option<&'a str>,
    pub(super) host: Host<'a>,
}

impl<'a> Resource<'a> {
    /// One that a node shows to anybody.
    pub fn public(url: &'a str) -> Self {
        Self { url, bearer: None, host: Host::Node }
    }

    /// One that a site publishes. It is not shown the `token` if others could read that.
    pub fn at_hub(url: &'a str, token: Option<&'a str>) -> Self {
        static WARNED: Once = Once::new();
        let bearer = token.filter(|_| !is_in_the_clear(url));
        if bearer != token {
            WARNED.call_once(|| {
                tracing::warn!("the hub is plain HTTP, so it is not sent your token")
            });
        }
        Self { url, bearer, host: Host::Hub }
    }

    /// The reply to a successful `PUT` of `body`.
    pub fn put(self, body: &[u8]) -> Result<Body> {
        self.call(Method::PUT, None, body).map(Response::into_body)
    }

    /// The body of a successful `GET`.
    pub fn get(self) -> Result<Body> {
        self.call(Method::GET, None, &[]).map(Response::into_body)
    }

    /// The same for a page of a list, with the address of the next page if there is one.
    pub fn get_page(self) -> Result<(Body, Option<String>)> {
        let (head, body) = self.call(Method::GET, None, &[])?.into_parts();
        let links = head.headers.get_all("Link").iter().filter_map(|it| it.to_str().ok());
        let next = links.flat_map(|it| it.split('<')).find_map(|link| {
            let (url, about) = link.split_once('>')?;
            about.contains("rel=\"next\"").then(|| url.to_owned())
        });
        Ok((body, next))
    }

    /// A file's bytes from `start` on. Reading ends or fails after a while, stalled or not; then ask for the rest.
    pub fn get_from(self, start: u64) -> Result<impl Read + use<>> {
        let response = self.call(Method::GET, Some(start), &[])?;
        if start == 0 || response.status() == StatusCode::PARTIAL_CONTENT {
            return Ok(response.into_body().into_reader());
        }
        // A proxy ignores `Range`. Then the whole file has to come in one go, however long that takes.
        drop(response);
        let mut whole = self.get()?.into_reader();
        io::copy(&mut whole.by_ref().take(start), &mut io::sink())?;
        Ok(whole)
    }

    fn call(self, method: Method, start: Option<u64>, body: &[u8]) -> Result<Response<Body>> {
        let mut response = self.send(method.clone(), start, body)?;
        for _ in 0..RATE_WAITS_MAX {
            if self.host != Host::Hub || response.status() != StatusCode::TOO_MANY_REQUESTS {
                break;
            }
            let wait_s = named_wait_s(response.headers()).unwrap_or(60).clamp(1, RATE_WINDOW_S);
            tracing::warn!("the hub has had too many requests; trying again in {wait_s} s");
            sleep(Duration::from_secs(wait_s));
            response = self.send(method.clone(), start, body)?;
        }
        if !response.status().is_success() {
            return Err(Refused(response.status(), response.body_mut().read_to_string()?).into());
        }
        Ok(response)
    }

    fn send(self, method: Method, start: Option<u64>, body: &[u8]) -> Result<Response<Body>> {
        let Self { url, bearer, host } = self;
        let has_scheme = ["http://", "https://"].iter().any(|scheme| url.starts_with(scheme));
        ensure!(has_scheme, "a gateway's address starts with https:// or http://");
        let timeout = Some(ANSWER_TIMEOUT);
        let config =
            Agent::config_builder().timeout_connect(timeout).timeout_recv_response(timeout);
        let config = config.timeout_recv_body(start.map(|_| RANGE_TIMEOUT));
        let silence = Some(if host == Host::Hub { HUB_TIMEOUT } else { SILENCE_MAX });
        let config = config.timeout_per_read(silence).timeout_per_write(silence);
        let roots = if url.starts_with("https:") { roots()? } else { RootCerts::WebPki };
        let config = config.tls_config(TlsConfig::builder().root_certs(roots).build());
        let config = match host {
            Host::Node | Host::KeyedNode(_) => config.proxy(None),
            Host::Hub => config
                .timeout_recv_response(Some(HUB_TIMEOUT))
                .redirect_auth_headers(RedirectAuthHeaders::SameHost),
        };
        let config = config.http_status_as_error(false).build();
        let agent = match host {
            Host::KeyedNode(keys) => {
                let connector =
                    ().chain(TcpConnector::default()).chain(KeyedConnector(keys.into()));
                Agent::with_parts(config, connector, DefaultResolver::default())
            }
            Host::Node | Host::Hub => config.new_agent(),
        };
        let mut request = Request::builder().method(method).uri(url);
        if let Some(bearer) = bearer {
            request = request.header("Authorization", format!("Bearer {bearer}"));
        }
        if let Some(start) = start {
            let last = (host == Host::Hub).then(|| (start + HUB_RANGE_BYTES - 1).to_string());
            request =
                request.header("Range", format!("bytes={start}-{}", last.unwrap_or_default()));
        }
        let response = match body {
            [] => agent.run(request.body(())?),
            body => agent.run(request.body(body)?),
        };
        Ok(response?)
    }
}

/// From `Retry-After`, or from a header like `RateLimit: "api";r=0;t=55`.
fn named_wait_s(headers: &HeaderMap) -> Option<u64> {
    let text = |name: &str| headers.get(name)?.to_str().ok();
    let reset = || text("RateLimit")?.split(';').find_map(|it| it.trim().strip_prefix("t="));
    text("Retry-After").or_else(reset)?.parse().ok()
}

/// The public authorities, unless `SSL_CERT_FILE` names others, as a pool with its own does.
fn roots() -> Result<RootCerts> {
    // Unset by default, since it replaces the public authorities. Set it for a pool that has its
    // own. No measured gain. No journal entry.
    let Some(path) = env::var_os("SSL_CERT_FILE") else { return Ok(RootCerts::WebPki) };
    let text = fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
    let certificates = parse_pem(&text).filter_map(|item| match item {
        Ok(PemItem::Certificate(certificate)) => Some(certificate),
        _ => None,
    });
    Ok(certificates.into())
}
