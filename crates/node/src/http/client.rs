//! Asking a trusted role's HTTP API, from commands that can block.

use std::time::Duration;

use anyhow::{Result, anyhow};
use ureq::{Agent, Body};

const ANSWER_TIMEOUT: Duration = Duration::from_secs(5);

/// The body of a successful `GET`, sent with `bearer` as its token.
pub fn get(url: &str, bearer: Option<&str>) -> Result<Body> {
    let timeout = Some(ANSWER_TIMEOUT);
    let config = Agent::config_builder().timeout_connect(timeout).timeout_recv_response(timeout);
    let mut request = config.proxy(None).http_status_as_error(false).build().new_agent().get(url);
    if let Some(bearer) = bearer {
        request = request.header("Authorization", format!("Bearer {bearer}"));
    }
    let (head, mut body) = request.call()?.into_parts();
    if !head.status.is_success() {
        return Err(anyhow!("{}: {:.300}", head.status, body.read_to_string()?));
    }
    Ok(body)
}
