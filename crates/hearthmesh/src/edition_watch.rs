//! When a trusted node has to start afresh for a later edition of the pool file.
//!
//! Invariant: it does so only once a start would find all that it needs, and would then not be outdated again.

use std::time::{Duration, Instant};

use futures::future::join_all;
use hearthmesh_host::{Trusted, draft_model, http, operator::Role};
use hearthmesh_model::Language;
use hearthmesh_protocol::{Peer, Pool, SignedPool};
use serde_json::Value;
use tokio::{
    net::TcpStream,
    task::spawn_blocking,
    time::{sleep, timeout},
};

use crate::settings::{TrustedArgs, is_whole};

const LOOK_EVERY: Duration = Duration::from_millis(500);
const LOOKS_PER_WARNING: usize = 120;
const DIAL_TIMEOUT: Duration = Duration::from_secs(2);
/// Between the restarts of two nodes of one role and cell, beside the time for which the first drains.
const TURN: Duration = Duration::from_secs(6);
/// By then a gateway that was given the new model together with an auditor has begun to drain.
const GATEWAYS_FIRST: Duration = Duration::from_secs(2);
/// Longer than a busy gateway stays silent.
const UNANSWERED_MAX: Duration = Duration::from_secs(15);

/// A running node, and what it was started with.
#[derive(Clone)]
pub struct EditionWatch {
    pub role: Role,
    pub node: Trusted,
    pub args: TrustedArgs,
}

impl EditionWatch {
    /// Returns once the node should finish its work and start afresh.
    pub async fn until_outdated(&self) {
        let Trusted { keyring, pool: started, .. } = &self.node;
        for look in 0.. {
            let latest = keyring.until(|it| self.is_outdated_by(it)).await;
            let this = self.clone();
            if !spawn_blocking(move || this.has_files()).await.is_ok_and(|it| it) {
                // The first look may come before the pool file is saved.
                if look % LOOKS_PER_WARNING == 2 {
                    tracing::warn!(
                        "this node needs the new pool file, and the folder of that file's model beside the old one"
                    );
                }
            } else if latest.manifest != started.manifest {
                tokio::select! {
                    () = self.until_volunteers_have(&latest) => return self.let_gateways_drain().await,
                    _ = keyring.until(|it| it.manifest != latest.manifest) => {}
                }
            } else if latest.present_model() != started.present_model() {
                return self.let_gateways_drain().await;
            } else if self.is_worth_a_restart(&latest).await {
                return self.take_turn().await;
            }
            sleep(LOOK_EVERY).await;
        }
    }

    fn is_outdated_by(&self, latest: &Pool) -> bool {
        // With a key that was replaced it could not start.
        self.own_entry(latest).is_some()
            && (self.has_other_settings(latest) || !self.added_peers(latest).is_empty())
    }

    fn has_other_settings(&self, latest: &Pool) -> bool {
        let started = &self.node.pool;
        let computes_otherwise = latest.present_model() != started.present_model()
            || latest.verification != started.verification;
        // A seat that was freed may have gone to another cell.
        self.has_moved(latest)
            || !latest.keeps_cells_of(started)
            || match self.role {
                Role::Gateway => computes_otherwise || latest.exact != started.exact,
                Role::Auditor => computes_otherwise,
                Role::Verifier => false,
            }
    }

    /// Whether a start would give it other ports, or another seat.
    fn has_moved(&self, latest: &Pool) -> bool {
        let key = self.node.identity.public_key();
        let sockets = self.own_entry(latest).and_then(|it| self.args.sockets(it).ok());
        sockets.is_some_and(|it| it != (self.node.listen, self.node.http))
            || Peer::index_in(&latest.gateways, key)
                != Peer::index_in(&self.node.pool.gateways, key)
    }

    /// The nodes that it can work with only after a start.
    fn added_peers<'a>(&self, latest: &'a Pool) -> Vec<&'a Peer> {
        let (started, cell) = (&self.node.pool, self.node.cell());
        let gateways = latest.gateways.iter().skip(started.gateways.len());
        let auditors = latest.auditors.iter().skip(started.auditors.len());
        match self.role {
            Role::Gateway => gateways.chain(auditors).filter(|it| it.cell == cell).collect(),
            Role::Auditor => gateways.filter(|it| it.cell == cell).collect(),
            Role::Verifier => {
                gateways.filter(|it| started.cells().any(|known| known == it.cell)).collect()
            }
        }
    }

    fn own_entry<'a>(&self, pool: &'a Pool) -> Option<&'a Peer> {
        self.role.peers(pool).iter().find(|it| it.key == self.node.identity.public_key())
    }

    /// Whether the disk has the latest pool file, and what that asks for. Blocks.
    fn has_files(&self) -> bool {
        let latest = self.node.keyring.pool();
        let is_saved = self.args.public.load().is_ok_and(|it| it.text == latest.text);
        let needs_no_folder = latest.manifest == self.node.pool.manifest;
        is_saved
            && self
                .own_entry(&latest)
                .is_some_and(|it| self.args.certificate(&latest, &it.url).is_ok())
            && (needs_no_folder || self.has_model_of(&latest))
    }

    /// Blocks.
    fn has_model_of(&self, pool: &Pool) -> bool {
        let folder = self.args.public.folder_of(&pool.manifest, self.args.model.as_ref());
        let (Some(folder), Some(before)) = (folder, self.node.model.language()) else {
            return false;
        };
        let Ok(next) = Language::open(&folder) else { return false };
        // An auditor may hold only some stages.
        let has_stages = whole_files(before).zip(whole_files(&next)).all(|(had, has)| has || !had);
        let draft = draft_model::folder(&folder);
        let is_draft_coming = draft.exists()
            && !Language::open(&draft).is_ok_and(|it| whole_files(&it).all(|is_whole| is_whole));
        has_stages && !(self.role == Role::Gateway && is_draft_coming)
    }

    /// A restart gains nothing until the ledger has saved the edition, or until a node that it adds is up.
    async fn is_worth_a_restart(&self, latest: &Pool) -> bool {
        let is_latest = |saved: &SignedPool| saved.text == latest.text;
        if !self.node.keyring.register().pool.as_ref().is_none_or(is_latest) {
            return false;
        }
        self.has_other_settings(latest)
            || join_all(self.added_peers(latest).into_iter().map(is_up)).await.contains(&true)
    }

    /// Returns once its cell should stop serving the old model: a gateway finds that enough volunteers have the
    /// `latest`, and all other nodes follow the first that does.
    async fn until_volunteers_have(&self, latest: &Pool) {
        let own = self.node.identity.public_key();
        let gateways = latest.gateways_in(self.node.cell()).map(|it| it.1);
        let others = Vec::from_iter(gateways.filter(|it| it.key != own));
        let until_another_begins = async {
            let mut answered = Instant::now();
            loop {
                let words = join_all(others.iter().map(|it| has_begun(it, &latest.manifest))).await;
                if words.iter().any(Option::is_some) {
                    answered = Instant::now();
                }
                // An auditor that cannot ask must not stay behind for ever.
                let is_alone = self.role == Role::Auditor && answered.elapsed() > UNANSWERED_MAX;
                if is_alone || words.contains(&Some(true)) {
                    return;
                }
                sleep(LOOK_EVERY).await;
            }
        };
        if self.role != Role::Gateway {
            return until_another_begins.await;
        }
        let (args, manifest) = (self.args.clone(), latest.manifest.clone());
        let open =
            move || Language::open(&args.public.folder_of(&manifest, args.model.as_ref())?).ok();
        let Ok(Some(next)) = spawn_blocking(open).await else { return };
        tokio::select! {
            () = hearthmesh_gateway::api::hand_out(next) => {}
            () = until_another_begins => {}
        }
    }

    /// Gateways change models all at once, since volunteers serve only one. Their last answers need auditors.
    async fn let_gateways_drain(&self) {
        if self.role == Role::Auditor {
            sleep(GATEWAYS_FIRST).await;
            let pool = self.node.keyring.pool();
            for (_, gateway) in pool.gateways_in(self.node.cell()) {
                until_drained(gateway).await;
            }
        }
    }

    /// Lets those of its role and cell go first that have earlier seats.
    async fn take_turn(&self) {
        let (pool, own) = (self.node.keyring.pool(), self.node.identity.public_key());
        let earlier = self.role.peers(&pool).iter().take_while(|it| it.key != own);
        for peer in earlier.filter(|it| it.cell == self.node.cell()) {
            sleep(TURN / 2).await;
            until_drained(peer).await;
            sleep(TURN / 2).await;
        }
    }
}

async fn is_up(peer: &Peer) -> bool {
    matches!(timeout(DIAL_TIMEOUT, TcpStream::connect(&peer.address)).await, Ok(Ok(_)))
}

/// Whether `gateway` serves the model with this `manifest`, or is stopping, after which it will. None if it does not say.
async fn has_begun(gateway: &Peer, manifest: &[u8]) -> Option<bool> {
    let (url, manifest) = (gateway.url.trim_end_matches('/').to_owned(), hex::encode(manifest));
    let ask = move || {
        if http::get(&format!("{url}/readyz")).is_err_and(|it| http::is_stopping(&it)) {
            return Some(true);
        }
        let status = http::get(&format!("{url}/v1/status")).ok()?.read_to_vec().ok()?;
        Some(serde_json::from_slice::<Value>(&status).ok()?["manifest"].as_str()? == manifest)
    };
    timeout(DIAL_TIMEOUT, spawn_blocking(ask)).await.ok()?.ok()?
}

/// Returns once `peer` does not say that it is stopping.
async fn until_drained(peer: &Peer) {
    loop {
        let url = format!("{}/readyz", peer.url.trim_end_matches('/'));
        let ask = move || http::get(&url).is_err_and(|it| http::is_stopping(&it));
        if !spawn_blocking(ask).await.is_ok_and(|it| it) {
            return;
        }
        sleep(LOOK_EVERY).await;
    }
}

fn whole_files(language: &Language) -> impl Iterator<Item = bool> {
    let parts = language.manifest().stages.iter().chain([&language.manifest().ends]);
    parts.map(|part| is_whole(language, part))
}
