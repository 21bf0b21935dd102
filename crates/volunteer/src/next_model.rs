//! Fetches its stage of the pool's next model while it serves the old one, and tells the gateways how far it is.

use std::{
    fs,
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use hearthmesh_host::{disk::replace, http::Channel};
use hearthmesh_model::language::Manifest;
use hearthmesh_protocol::{Pass, Pool, Stage, encode};
use tokio::{sync::oneshot, time::sleep};

use super::{
    Home, Volunteer,
    download::{NotMirrored, Sources},
    home::{gateway_files, parts_of},
};

const TELL_EVERY: Duration = Duration::from_secs(3);

struct Errand {
    pool: Arc<Pool>,
    stage: Stage,
    folder: PathBuf,
    copies: Vec<PathBuf>,
    gateways: Vec<Channel>,
    /// Gateways wait for no volunteer that cannot get its files.
    is_worth_waiting_for: AtomicBool,
}

impl Volunteer {
    /// Does so for each model that the pool file comes to name, for ever. `copies` are as for [`Home::fetch`].
    pub async fn fetch_next_models<T>(&self, home: &Home, copies: &[PathBuf]) -> T {
        let (keyring, config) = (&self.node.keyring, &self.node.config);
        let pass = Pass::new(config.invitation, &config.identity);
        loop {
            let pool = keyring.until(|it| it.manifest != config.pool.manifest).await;
            let errand = Arc::new(Errand {
                stage: config.invitation.terms.stage,
                folder: home.next_model_folder(),
                copies: copies.into(),
                gateways: gateway_files(&pool, &pass),
                pool: pool.clone(),
                is_worth_waiting_for: true.into(),
            });
            let (mut said, mut has_files) = (String::new(), false);
            while keyring.pool().manifest == pool.manifest {
                let mut fetching = Box::pin(in_thread(&errand, Errand::fetch));
                while !has_files {
                    if errand.is_worth_waiting_for.load(Relaxed) {
                        errand.tell(false);
                    }
                    let Ok(fetched) = tokio::time::timeout(TELL_EVERY, &mut fetching).await else {
                        continue;
                    };
                    match fetched {
                        Ok(()) => has_files = true,
                        Err(error) if format!("{error:#}") != said => {
                            said = format!("{error:#}");
                            tracing::warn!("cannot fetch the pool's next model yet: {said}");
                        }
                        Err(_) => {}
                    }
                    break;
                }
                if has_files {
                    errand.tell(true);
                }
                sleep(TELL_EVERY).await;
            }
        }
    }
}

/// Does the `work` once it is awaited. A runtime that shuts down would wait for one of its own threads.
async fn in_thread(errand: &Arc<Errand>, work: fn(&Errand) -> Result<()>) -> Result<()> {
    let (errand, (done, outcome)) = (errand.clone(), oneshot::channel());
    thread::Builder::new().name("next-model".into()).spawn(move || done.send(work(&errand)))?;
    outcome.await?
}

impl Errand {
    /// Waits for no reply.
    fn tell(&self, has_files: bool) {
        for gateway in &self.gateways {
            let (next, word) = (gateway.at("next"), encode(&(&self.pool.manifest, has_files)));
            _ = thread::Builder::new().spawn(move || next.put(&word).is_ok());
        }
    }

    fn fetch(&self) -> Result<()> {
        let ask = |gateway: &Channel| {
            let manifest = gateway.at("next").get()?.read_to_vec()?;
            ensure!(blake3::hash(&manifest) == *self.pool.manifest, "it offers another");
            Ok(manifest)
        };
        let given = self.gateways.iter().enumerate().find_map(|(at, it)| Some((at, ask(it).ok()?)));
        let (at, manifest) = given.context("no gateway has it")?;
        let mut others = self.gateways.clone();
        let first = others.swap_remove(at);
        let (pool, copies) = (&*self.pool, &*self.copies);
        let fetched =
            self.fill(&Sources { pool, copies, first: &first, others, is_next: true }, &manifest);
        if fetched.as_ref().is_err_and(|it| !it.is::<NotMirrored>()) {
            self.is_worth_waiting_for.store(false, Relaxed);
        }
        fetched
    }

    fn fill(&self, sources: &Sources, manifest: &[u8]) -> Result<()> {
        let file = self.folder.join(Manifest::FILE);
        if !fs::read(&file).is_ok_and(|it| it == manifest) {
            _ = fs::remove_dir_all(&self.folder);
            fs::create_dir_all(&self.folder)?;
            replace(&file, &[manifest])?;
        }
        let manifest = Manifest::parse(manifest)?;
        for part in parts_of(&manifest, self.stage)? {
            sources.get(part, &self.folder, || Ok(()))?;
        }
        tracing::info!(target: "hearthmesh", "This volunteer has its stage of the pool's next model.");
        Ok(())
    }
}
