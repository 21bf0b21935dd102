//! Asking a trusted role's HTTP API, from commands that can block.

use std::{
    env, fs,
    io::{self, Read},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use ureq::{
    Agent, Body,
    http::{Method, Request, Response, StatusCode},
    tls::{PemItem, RootCerts, TlsConfig, parse_pem},
};

/// Longer than a gateway waits for the ledger, so that its own words come through.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(6);
/// A body may take any time, but not fall silent for this long.
const SILENCE_MAX: Duration = Duration::from_secs(15);
const RANGE_TIMEOUT: Duration = Duration::from_secs(20);

/// A node's answer that is no success.
#[derive(Debug, thiserror::Error)]
#[error("{0}: {1:.300}")]
struct Refused(StatusCode, String);

/// Whether a call failed because its node cannot answer yet.
pub fn is_unavailable(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(Refused(StatusCode::SERVICE_UNAVAILABLE, _)))
}

/// The body of a successful `GET`, sent with `bearer` as its token.
pub fn get(url: &str, bearer: Option<&str>) -> Result<Body> {
    call(Method::GET, url, bearer, None, &[]).map(Response::into_body)
}

/// The same for a file's bytes from `start` on. Reading fails after a while, stalled or not; then
/// ask for the rest.
pub fn get_from(url: &str, bearer: Option<&str>, start: u64) -> Result<impl Read + use<>> {
    let response = call(Method::GET, url, bearer, Some(start), &[])?;
    if start == 0 || response.status() == StatusCode::PARTIAL_CONTENT {
        return Ok(response.into_body().into_reader());
    }
    // A proxy ignores `Range`. Then the whole file has to come in one go, however long that takes.
    drop(response);
    let mut whole = get(url, bearer)?.into_reader();
    io::copy(&mut whole.by_ref().take(start), &mut io::sink())?;
    Ok(whole)
}

/// The same for a `PUT` of `body`, with no token.
pub fn put(url: &str, body: &[u8]) -> Result<Body> {
    call(Method::PUT, url, None, None, body).map(Response::into_body)
}

fn call(
    method: Method,
    url: &str,
    bearer: Option<&str>,
    start: Option<u64>,
    body: &[u8],
) -> Result<Response<Body>> {
    let has_scheme = ["http://", "https://"].iter().any(|scheme| url.starts_with(scheme));
    ensure!(has_scheme, "a gateway's address starts with https:// or http://");
    let timeout = Some(ANSWER_TIMEOUT);
    let config = Agent::config_builder().timeout_connect(timeout).timeout_recv_response(timeout);
    let config = config.timeout_recv_body(start.map(|_| RANGE_TIMEOUT));
    let config = config.timeout_per_read(Some(SILENCE_MAX)).timeout_per_write(Some(SILENCE_MAX));
    let roots = if url.starts_with("https:") { roots()? } else { RootCerts::WebPki };
    let config = config.tls_config(TlsConfig::builder().root_certs(roots).build());
    let agent = config.proxy(None).http_status_as_error(false).build().new_agent();
    let mut request = Request::builder().method(method).uri(url);
    if let Some(bearer) = bearer {
        request = request.header("Authorization", format!("Bearer {bearer}"));
    }
    if let Some(start) = start {
        request = request.header("Range", format!("bytes={start}-"));
    }
    let response = match body {
        [] => agent.run(request.body(())?),
        body => agent.run(request.body(body)?),
    };
    let (head, mut body) = response?.into_parts();
    if !head.status.is_success() {
        return Err(Refused(head.status, body.read_to_string()?).into());
    }
    Ok(Response::from_parts(head, body))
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
