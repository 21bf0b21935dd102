//! A gateway or an auditor as a witness of the ledger: it keeps the newest [`Sighting`] on its disk, and shows it
//! to the verifiers. One that has lost a verdict of it stops.
//!
//! Invariant: a sighting is replaced only by a verifier that has been shown it.

use std::{
    fs,
    io::ErrorKind,
    path::{Path, PathBuf},
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    time::{Duration, Instant},
};

use axum::http::StatusCode;
use hearthmesh_protocol::{
    decode, encode,
    message::{Page, ToVerifier, Unavailable},
};
use tokio::{
    sync::watch,
    task::spawn_blocking,
    time::{sleep, timeout},
};

use crate::{
    Client, Sighting,
    checksum::{pack, unpack},
    disk,
    operator::Role,
};

const FILE: &str = "checkpoint";
/// A node serves though its disk hangs. It then shows what it saw before its start once the disk answers.
const READ_WAIT: Duration = Duration::from_millis(1_500);
const SHOW_TIMEOUT: Duration = Duration::from_millis(1_500);
const SHOW_EVERY: Duration = Duration::from_secs(1);
const SHOW_AGAIN_AFTER: Duration = Duration::from_millis(100);
const SAVE_AGAIN_AFTER: Duration = Duration::from_secs(1);

/// One for each gateway and auditor.
pub struct Witness {
    path: PathBuf,
    kept: watch::Sender<Option<Sighting>>,
    /// When the latest call began that a majority answered, and in which it had lost nothing but by a restore.
    testified_at: watch::Sender<Option<Instant>>,
}

impl Witness {
    /// Nothing is read before [`keep`](Self::keep).
    pub fn new(data_dir: &Path) -> Self {
        let (kept, testified_at) = Default::default();
        Self { path: data_dir.join(FILE), kept, testified_at }
    }

    /// Returns once the ledger has been seen to hold all that this node saw before its start.
    pub async fn testified(&self) {
        _ = self.testified_at.subscribe().wait_for(Option::is_some).await;
    }

    /// Returns once the ledger has been shown the newest sighting again, and has gone on.
    pub async fn testified_again(&self) {
        let asked = Some(Instant::now());
        _ = self.testified_at.subscribe().wait_for(|at| *at >= asked).await;
    }

    /// Shows and saves, for ever. `ask` reads a path of the ledger.
    pub async fn keep<F: Future<Output = Option<Page>>>(&self, ask: impl Fn(String) -> F) {
        let path = self.path.clone();
        let mut reading = spawn_blocking(move || read(&path));
        let in_time = timeout(READ_WAIT, &mut reading).await.ok();
        let is_late = in_time.is_none();
        self.kept.send_replace(in_time.and_then(Result::ok).flatten());
        let changes = self.kept.subscribe();
        let save = async {
            if is_late {
                show(&ask, reading.await.ok().flatten()).await;
            }
            self.save(changes).await;
        };
        tokio::join!(save, self.keep_showing(&ask));
    }

    /// The same for a node that does not follow who leads. It calls one verifier among its `peers` until that fails, and
    /// then the next.
    pub async fn keep_through_any_verifier(&self, peers: &[Client]) {
        let verifiers = &Vec::from_iter(peers.iter().filter(|it| it.role == Role::Verifier));
        let failures = &AtomicUsize::new(0);
        let ask = |path| async move {
            let verifier = verifiers[failures.load(Relaxed) % verifiers.len()];
            let reply = verifier.call(encode(&ToVerifier::Read(path)), SHOW_TIMEOUT).await;
            let page = reply.and_then(|it| decode::<Result<Page, Unavailable>>(&it).ok()?.ok());
            failures.fetch_add(page.is_none().into(), Relaxed);
            page
        };
        self.keep(ask).await
    }

    async fn keep_showing<F: Future<Output = Option<Page>>>(&self, ask: &impl Fn(String) -> F) {
        loop {
            let shown = *self.kept.borrow();
            let (newest, began) = show(ask, shown).await;
            self.kept.send_if_modified(|kept| std::mem::replace(kept, newest) != newest);
            self.testified_at.send_replace(Some(began));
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

/// Shows a sighting until a verifier answers. Gives the newest, and when the call for that began.
async fn show<F: Future<Output = Option<Page>>>(
    ask: &impl Fn(String) -> F,
    shown: Option<Sighting>,
) -> (Option<Sighting>, Instant) {
    loop {
        let began = Instant::now();
        let page = ask(Sighting::path(shown)).await;
        let page = page.filter(|it| it.status == StatusCode::OK);
        if let Some(newest) = page.and_then(|it| decode(&it.body).ok()) {
            return (newest, began);
        }
        sleep(SHOW_AGAIN_AFTER).await;
    }
}

/// Blocks.
fn read(path: &Path) -> Option<Sighting> {
    let saved = match fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return None,
        bytes => bytes.ok().and_then(|it| unpack(&it)),
    };
    if saved.is_none() {
        tracing::error!(
            "the checkpoint is damaged, so this node is no witness of earlier verdicts"
        );
    }
    saved.flatten()
}
