//! A gateway as a witness of the ledger: it keeps the newest [`Sighting`] on its disk, and shows it
//! to the verifiers. One that has lost a verdict of it stops.
//!
//! Invariant: a sighting is replaced only by a verifier that has been shown it.

use std::{fs, path::PathBuf, time::Duration};

use axum::http::StatusCode;
use hearthmesh_host::{
    checksum::{pack, unpack},
    disk,
};
use hearthmesh_protocol::decode;
use hearthmesh_verifier::Sighting;
use tokio::{
    sync::watch,
    task::spawn_blocking,
    time::{sleep, timeout},
};

use crate::core::Gateway;

const FILE: &str = "checkpoint";
/// A gateway serves though its disk hangs. It is then no witness of what came before its start.
const READ_WAIT: Duration = Duration::from_millis(1_500);
const SHOW_EVERY: Duration = Duration::from_secs(1);
const SHOW_AGAIN_AFTER: Duration = Duration::from_millis(100);
const SAVE_AGAIN_AFTER: Duration = Duration::from_secs(1);

pub struct Witness {
    path: PathBuf,
    kept: watch::Sender<Option<Sighting>>,
    /// Whether a majority has answered since the start, and had lost nothing that the disk shows.
    has_testified: watch::Sender<bool>,
}

impl Witness {
    pub fn new(data_dir: &std::path::Path) -> Self {
        let (kept, has_testified) = Default::default();
        Self { path: data_dir.join(FILE), kept, has_testified }
    }

    /// Returns once the ledger has been seen to hold all that this gateway saw before its start.
    pub async fn testified(&self) {
        _ = self.has_testified.subscribe().wait_for(|it| *it).await;
    }

    /// Shows and saves, for ever.
    pub async fn keep(&self, core: &Gateway) {
        let path = self.path.clone();
        let reading = spawn_blocking(move || unpack(&fs::read(path).ok()?));
        let saved = timeout(READ_WAIT, reading).await.ok().and_then(Result::ok).flatten();
        self.kept.send_replace(saved.flatten());
        tokio::join!(self.save(self.kept.subscribe()), self.show(core));
    }

    async fn show(&self, core: &Gateway) {
        loop {
            let shown = *self.kept.borrow();
            let page = core.ledger.read(Sighting::path(shown)).await.ok();
            let page = page.filter(|it| it.status == StatusCode::OK);
            let Some(newest) = page.and_then(|it| decode(&it.body).ok()) else {
                sleep(SHOW_AGAIN_AFTER).await;
                continue;
            };
            self.kept.send_if_modified(|kept| std::mem::replace(kept, newest) != newest);
            self.has_testified.send_replace(true);
            sleep(SHOW_EVERY).await;
        }
    }

    async fn save(&self, mut kept: watch::Receiver<Option<Sighting>>) {
        while kept.changed().await.is_ok() {
            let (path, bytes) = (self.path.clone(), pack(&*kept.borrow_and_update()));
            let saved = spawn_blocking(move || disk::replace(&path, &[&bytes])).await;
            if !matches!(saved, Ok(Ok(()))) {
                sleep(SAVE_AGAIN_AFTER).await;
                kept.mark_changed();
            }
        }
    }
}
