//! The way back for a node that has missed so many editions of the pool file that it can link to nobody.
//!
//! The file is public and bears the root's signature, so it needs no link and may come from anybody.

use std::thread;

use anyhow::Result;
use hearthmesh_protocol::{Pool, SignedPool};
use tokio::sync::mpsc;

use crate::{Keyring, http::get};

/// Takes any later edition that the gateways or verifiers at `urls` have. One that hangs holds up neither the others'
/// files nor the program's end.
pub async fn ask_for_edition(keyring: &Keyring, urls: Vec<String>) {
    let (found, mut texts) = mpsc::unbounded_channel();
    for url in urls {
        let found = found.clone();
        thread::spawn(move || fetch(&url).map(|text| found.send(text)));
    }
    drop(found);
    while let Some(text) = texts.recv().await {
        if Pool::is_signed(&text, keyring.pool().root) {
            SignedPool::try_from(text).iter().for_each(|it| keyring.adopt(it));
        }
    }
}

fn fetch(url: &str) -> Result<String> {
    Ok(get(&format!("{}/v1/pool.toml", url.trim_end_matches('/')), None)?.read_to_string()?)
}
