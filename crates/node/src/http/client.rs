//! Asking a trusted role's HTTP API, from commands that can block.

use std::{env, fs, time::Duration};

use anyhow::{Context, Result, anyhow, ensure};
use ureq::{
    Agent, Body,
    http::{Method, Request},
    tls::{PemItem, RootCerts, TlsConfig, parse_pem},
};

/// Longer than a gateway waits for the ledger, so that its own words come through.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(6);

/// The body of a successful `GET`, sent with `bearer` as its token.
pub fn get(url: &str, bearer: Option<&str>) -> Result<Body> {
    call(Method::GET, url, bearer)
}

/// The same for a `PUT` of nothing.
pub fn put(url: &str, bearer: Option<&str>) -> Result<Body> {
    call(Method::PUT, url, bearer)
}

fn call(method: Method, url: &str, bearer: Option<&str>) -> Result<Body> {
    let has_scheme = ["http://", "https://"].iter().any(|scheme| url.starts_with(scheme));
    ensure!(has_scheme, "a gateway's address starts with https:// or http://");
    let timeout = Some(ANSWER_TIMEOUT);
    let config = Agent::config_builder().timeout_connect(timeout).timeout_recv_response(timeout);
    let roots = if url.starts_with("https:") { roots()? } else { RootCerts::WebPki };
    let config = config.tls_config(TlsConfig::builder().root_certs(roots).build());
    let agent = config.proxy(None).http_status_as_error(false).build().new_agent();
    let mut request = Request::builder().method(method).uri(url);
    if let Some(bearer) = bearer {
        request = request.header("Authorization", format!("Bearer {bearer}"));
    }
    let (head, mut body) = agent.run(request.body(())?)?.into_parts();
    if !head.status.is_success() {
        return Err(anyhow!("{}: {:.300}", head.status, body.read_to_string()?));
    }
    Ok(body)
}

/// The public authorities, unless `SSL_CERT_FILE` names others, as a pool with its own does.
fn roots() -> Result<RootCerts> {
    let Some(path) = env::var_os("SSL_CERT_FILE") else { return Ok(RootCerts::WebPki) };
    let text = fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
    let certificates = parse_pem(&text).filter_map(|item| match item {
        Ok(PemItem::Certificate(certificate)) => Some(certificate),
        _ => None,
    });
    Ok(certificates.into())
}
