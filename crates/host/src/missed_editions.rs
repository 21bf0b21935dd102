//! The way back for a node that has missed so many editions of the pool file that it can link to nobody.
//!
//! The file is public and bears the root's signature, so it needs no link and may come from anybody.

use std::thread;

use anyhow::Result;
use hearthmesh_protocol::{Pool, PublicKey, SignedPool};
use tokio::sync::mpsc;

use crate::http::get;

/// Has `take` see each file of this `root` that the gateways or verifiers at `urls` have. One that hangs holds up
/// neither the others' files nor the program's end.
pub async fn fetch_editions(root: PublicKey, urls: Vec<String>, take: impl Fn(&SignedPool)) {
    let (found, mut texts) = mpsc::unbounded_channel();
    for url in urls {
        let found = found.clone();
        thread::spawn(move || fetch(&url).map(|text| found.send(text)));
    }
    drop(found);
    while let Some(text) = texts.recv().await {
        if Pool::is_signed(&text, root) {
            SignedPool::try_from(text).iter().for_each(&take);
        }
    }
}

fn fetch(url: &str) -> Result<String> {
    let url = format!("{}/v1/pool.toml?for_node=true", url.trim_end_matches('/'));
    Ok(get(&url)?.read_to_string()?)
}
