//! How the command that started a node controls its links.
//!
//! Invariant: the control is in the environment, not in the arguments, so that anyone can run a node's
//! command line again and get a node that nobody controls.

use std::{
    io::{self, BufRead, Write},
    os::{fd::AsFd, unix::net::UnixStream},
    sync::Arc,
};

use anyhow::Result;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

/// Holds a node's first [`Cut`] as JSON, or `null` if it will never be cut off. Its standard input is
/// then a socket to its owner, who sends a line with each later one.
pub const VARIABLE: &str = "HEARTHMESH_CUT";

/// Which of a node's traffic with other nodes is held back. Clients still reach it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cut {
    /// What it would receive.
    pub inbound: bool,
    /// What it sends.
    pub outbound: bool,
}

/// The cut that is in force, kept up to date. None if the node will never be cut off.
pub(super) fn follow_cuts() -> Result<Option<Arc<Mutex<Cut>>>> {
    let first = std::env::var(VARIABLE).unwrap_or("null".into());
    let Some(first) = serde_json::from_str::<Option<Cut>>(&first)? else { return Ok(None) };
    let cut = Arc::new(Mutex::new(first));
    let followed = cut.clone();
    std::thread::Builder::new().spawn(move || {
        let lines = io::stdin().lock().lines().map_while(Result::ok);
        lines.filter_map(|line| serde_json::from_str(&line).ok()).for_each(|it| *cut.lock() = it);
    })?;
    Ok(Some(followed))
}

/// Tells the owner, if there is one and it still listens, that the pool has answered this volunteer.
pub fn tell_joined() {
    let owner =
        std::env::var_os(VARIABLE).and_then(|_| io::stdin().as_fd().try_clone_to_owned().ok());
    owner.map(|socket| UnixStream::from(socket).write_all(b"\n"));
}
